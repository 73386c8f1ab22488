"""A job is left with a typing mistake, and at once left again, corrected, under the same key."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_other_work_under_a_left_key_is_not_confirmed():
    with Rig(3) as rig:
        rig.add_worker("w", rig.add_user())
        time.sleep(2)
        stop(rig)
        if not CONTROL:
            rig.cli("submit", "w", "reagent", "tag=typo", "--key", "FC1", "--leave")
        second = rig.cli("submit", "w", "reagent", "tag=right", "--key", "FC1", "--leave", ok=False)
        shown = rig.job("status", "w/FC1")["params"]
        start(rig)
        until(rig.starts, "a start")
        need(
            second.returncode or rig.starts() == {"right": 1},
            f"the correction exited 0 and `status` showed {shown}, but it ran {list(rig.starts())}",
        )


main(globals())
