"""`cancel w/FC1 --leave` is typed twice while the worker is off, or once with CONTROL=1. The worker runs, obeys, and is switched off.
The last command said that `sealrun wait ID` gives its answer."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_repeated_left_cancel_gets_its_answer():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        stop(rig)
        cancels = [rig.job("cancel", "w/FC1", "--leave")["job"] for _ in range(1 if CONTROL else 2)]
        start(rig)
        until(
            lambda: "cancelled" in rig.cli("worker", "export", "--dir", rig.folders["w"]).stdout,
            "the cancel's record",
        )
        time.sleep(3), stop(rig)
        job = rig.job("wait", cancels[-1], "--wait", "8s")
        need(
            job["state"] == "cancelled",
            f"the obeyed cancel is {job['state']}, exit {job['rc']}: {job['waiting']}",
        )


main(globals())
