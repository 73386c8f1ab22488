"""Two machines each give `--again` for one sheet without keys, while its worker is off.

The laptop has repeated the sheet with no option and got no answer, or has never run it. CONTROL=1 has it repeat the sheet
while the worker is still on.
"""

from steps import *


def two_machines_make_one_new_job(repeats):
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user()), second_machine(rig)
        rig.cli("tasks", "w", user="laptop")
        rig.cli("batch", sheet := rig.sheet(["worker,task,tag", "w,spend,A", "w,spend,B"]))
        if os.environ.get("CONTROL"):
            rig.cli("batch", sheet, user="laptop"), stop(rig)
        else:
            stop(rig)
            if repeats:
                rig.cli("batch", sheet, "--wait", "3s", user="laptop", ok=False)
        # A refusal on the laptop would be right too.
        for home in "alice", "laptop":
            rig.cli("batch", sheet, "--again", "--leave", "--wait", "30s", user=home, ok=home == "alice")
        start(rig)
        for home in "alice", "laptop":
            rig.cli("batch", sheet, "--wait", "60s", user=home, ok=False)
        need(
            rig.starts() == {"A": 2, "B": 2},
            f"one run and one rerun were due, but the starts are {dict(rig.starts())}",
        )


def case_the_laptops_repeat_is_unanswered():
    two_machines_make_one_new_job(repeats=True)


def case_the_laptop_has_never_run_the_sheet():
    two_machines_make_one_new_job(repeats=False)


main(globals())
