"""After "no job was sent", a plain repeat of the sheet must rerun nothing.

CONTROL=1 leaves out the refused `--retry-failed`.
"""

from retries import *


def case_reagent_that_a_colleague_has_moved():
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner, tasks=tasks(rig)), rig.add_worker("spare", owner, tasks=tasks(rig))
        rig.add_colleague("bob", "spare"), mark(rig, "broken", "A")
        rig.cli("cancel", "w/FC1", ok=False)
        sheet = rig.sheet([HEADER, "w,make,,A,", "w,use,FC1,FC1,"])
        set_up(batch(rig, sheet), "failed", "cancelled")
        rig.cli("run", "spare", "use", "tag=FC1", "--key", "FC1", user="bob")
        if not CONTROL:
            said = rig.cli("batch", sheet, "--retry-failed", "--wait", "60s", ok=False).stderr
            if "no job was sent" not in said:
                return "the retry was not refused"
        batch(rig, sheet)
        need(rig.starts() == {"A": 1, "FC1": 1}, f"starts: {dict(rig.starts())}")


main(globals())
