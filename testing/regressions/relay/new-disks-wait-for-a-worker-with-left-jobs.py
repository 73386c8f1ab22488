"""Jobs and a cancel are left for a worker that stays off, while the host replaces every disk."""

from chores import *


def case_what_was_left_for_the_worker_crosses_too():
    with site() as rig:
        work_and_switch_off(rig)
        rig.cli("submit", "w", "reagent", "tag=left", "--key", "left", "--leave")
        rig.cli("submit", "w", "reagent", "tag=mistake", "--key", "mistake", "--leave")
        all_clear(rig), replace_disk(rig, 0), all_clear(rig)
        said = rig.cli("cancel", "w/mistake", "--leave", ok=False).stderr
        need("reads the cancel when it returns" in said, f"the cancel was not left: {said}")
        for node in (1, 2, 0):
            all_clear(rig), replace_disk(rig, node)
        all_clear(rig), check_return(rig)
        until(lambda: rig.starts()["left"], "the left job")
        state = rig.job("wait", "w/mistake", "--wait", "30s").get("state")
        need(state == "cancelled" and not rig.starts()["mistake"], f"the cancelled job is {state}")


main(globals())
