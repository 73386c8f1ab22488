"""A worker loses its line during a run, and a copy of its folder starts on a machine that reaches the same instrument."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_copy_leaves_the_instrument_to_a_run_that_may_be_going_on():
    with Rig(relays=3) as rig:
        line = worker_behind_a_line(rig, instrument(rig))
        stop(rig)
        subprocess.run(["cp", "-a", rig.folders["w"], clone := rig.dir / "clone"], check=True)
        start(rig)
        occupy_the_instrument(rig)
        line.is_cut = TRIGGER
        dial_directly(rig, clone)
        start_under(rig, "clone", clone, *OTHER_MACHINE)
        until(lambda: "leading" in rig.cli("worker", "status", "--dir", clone, ok=False).stdout, "the clone")
        rig.cli("run", "w", "drive", "seconds=0", "--wait", "30s", ok=False)
        need(
            not rig.starts()["clash"], "the copy started a run while the original's still held the instrument"
        )


main(globals())
