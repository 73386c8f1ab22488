"""The first `worker init --fleet` of a spare workstation fails, since the relay is down, and is repeated as its message says.
The spare is not started yet. Another new worker then gets a reagent. CONTROL=1 leaves the failed try out."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_worker_that_has_never_run_holds_up_no_other():
    with Rig() as rig:
        fleet(rig)
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm")
        ticket = rig.cli("fleet", "enrol", "spare").stdout.strip()
        init = ("worker", "init", "--dir", rig.dir / "spare", "--fleet", ticket)
        if not CONTROL:
            rig.kill("relay0")
            need(
                "run this again" in rig.cli(*init, user="workstation", ok=False).stderr,
                "set-up: it should fail",
            )
            rig.start_relay(0)
        rig.cli(*init, user="workstation")
        add_fleet_worker(rig, "seq2")
        job = rig.job("run", "seq2", "reagent", "tag=FC1", "--key", "FC1", "--wait", "30s")
        need(job["state"] == "succeeded", f"it stays {job['state']}, {job['waiting']}")


main(globals())
