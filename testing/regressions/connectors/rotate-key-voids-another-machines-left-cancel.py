"""A laptop leaves a cancel for a fleet's worker that is off, and the key is rotated on the desktop. The control rotates on the laptop."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_left_cancel_outlasts_a_rotation_elsewhere():
    with Rig(relays=3) as rig:
        small_fleet(rig)
        until(lambda: rig.cli("tasks", "seq", ok=False).returncode == 0, "the worker")
        subprocess.run(["cp", "-a", rig.dir / "alice", rig.dir / "laptop"], check=True)
        rig.cli("submit", "seq", "reagent", "tag=A", "seconds=held", "--key", "A", user="laptop")
        rig.cli("submit", "seq", "reagent", "tag=B", "--key", "B", user="laptop")
        until(lambda: rig.starts()["A"], "the first job's start")
        rig.kill("seq")
        rig.let_end("A")
        cancel = rig.job("cancel", "seq/B", "--leave", user="laptop")
        need(cancel["cancel_left"] and not rig.starts()["B"], f"set-up: the cancel was not left: {cancel}")
        # Refusing to rotate is right too.
        rig.cli("rotate-key", user="laptop" if CONTROL else "alice", ok=False)
        time.sleep(6)
        rig.start_worker("seq")
        time.sleep(8)
        job = rig.job("wait", "seq/B", "--wait", "30s")
        need(
            job.get("state") == "cancelled" and not rig.starts()["B"],
            f"the cancelled reagent ran {rig.starts()['B']} times, and is {job.get('state')}",
        )


main(globals())
