"""A drained worker is reloaded with SIGHUP."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_every_reload_ends_a_drain():
    with Rig(relays=1) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=first")
        rig.cli("worker", "drain", "--dir", rig.folders["w"])
        if CONTROL:
            rig.cli("worker", "reload", "--dir", rig.folders["w"])
        else:
            rig.processes["w"].send_signal(signal.SIGHUP)
            until(lambda: "reloaded" in (rig.dir / "w.err").read_text(), "the reload")
        job = rig.job("run", "w", "spend", "tag=second", "--wait", "10s")
        need(job["state"] == "succeeded", f"after the reload a job is {job['state']}: {job['waiting']}")


main(globals())
