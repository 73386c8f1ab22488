"""The worker is off. A `run` with a typing mistake is given up, and the corrected job is left. The worker then returns.
CONTROL=1: there was no mistake."""

from steps import *


def case_a_confirmed_correction_runs():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        stop(rig)
        tag = "right" if os.environ.get("CONTROL") else "typo"
        rig.cli("run", "w", "reagent", f"tag={tag}", "--key", "FC1", "--wait", "1s", ok=False)
        left = rig.cli("submit", "w", "reagent", "tag=right", "--key", "FC1", "--leave", ok=False)
        start(rig)
        until(rig.starts, "a start")
        need(
            left.returncode or rig.starts() == {"right": 1},
            f"the correction exited 0, but it ran {list(rig.starts())}. It had said {left.stderr.strip()!r}",
        )


main(globals())
