"""A cancel is left for a fleet's worker that is off, and its user then rotates their key."""

from rig import *
from steps import small_fleet


def case_a_left_cancel_outlasts_a_rotation():
    with Rig(relays=3) as rig:
        small_fleet(rig)
        until(lambda: rig.cli("tasks", "seq", ok=False).returncode == 0, "the worker")
        rig.cli("submit", "seq", "reagent", "tag=A", "seconds=held", "--key", "A")
        rig.cli("submit", "seq", "reagent", "tag=B", "--key", "B")
        until(lambda: rig.starts()["A"], "the first job's start")
        rig.kill("seq")
        rig.let_end("A")
        cancel = rig.job("cancel", "seq/B", "--leave")
        need(
            cancel["rc"] == 14 and cancel["cancel_left"] and not rig.starts()["B"],
            f"the cancel was not left: {cancel}",
        )
        if not os.environ.get("CONTROL"):
            # Refusing to rotate would be right too.
            rig.cli("rotate-key", ok=False)
        time.sleep(6)
        rig.start_worker("seq")
        time.sleep(8)
        job = rig.job("wait", "seq/B", "--wait", "30s")
        need(
            job["state"] == "cancelled" and not rig.starts()["B"],
            f"the cancelled reagent ran {rig.starts()['B']} times, and is {job['state']}",
        )


main(globals())
