"""A job has ended. Its user starts `wait WORKER/KEY --out`, with no --wait, while the relay is away for 15 s. CONTROL=1: by its ID."""

from steps import *


def case_it_waits_and_saves():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        job = rig.job("run", "w", "reagent", "tag=a", "bytes=900000", "--key", "K")["job"]
        rig.kill("relay0")
        wait = rig.spawn("wait", "wait", job if os.environ.get("CONTROL") else "w/K", "--out", "out")
        time.sleep(15)
        rig.start_relay(0)
        need(wait.wait(60) == 0 and rig.intact("a", "out"), f"exit {wait.returncode}, and nothing is saved")


main(globals())
