"""A set of cancels must stop the job that has each key now, as a single cancel does.

CONTROL=1 has the laptop ask for each job's status before it cancels.
"""

from retries import *


def look(rig, *keys):
    for key in keys if CONTROL else ():
        rig.cli("status", f"w/{key}", user="laptop", ok=False)


def case_reagents():
    with Rig() as rig:
        lab(rig), second_machine(rig), pause(rig)
        for key in ("FC1", "FC2"):
            rig.cli("submit", "w", "use", "tag=typo", "--key", key, user="laptop")
            rig.cli("cancel", f"w/{key}", ok=False)
            rig.cli("submit", "w", "use", f"tag={key}", "--key", key, "--replace")
        look(rig, "FC1", "FC2")
        done = rig.cli("cancel", "w/FC1", "w/FC2", "--json", user="laptop", ok=False)
        go_on(rig), drain(rig)
        said = done.stderr.strip().splitlines()[-1]
        need(
            not rig.starts(),
            f"cancel exited {done.returncode} with {said!r}; then {dict(rig.starts())} started",
        )


def case_sheet():
    with Rig() as rig:
        lab(rig), second_machine(rig), pause(rig), mark(rig, "broken", "A", "B")
        sheet = rig.sheet([HEADER, "w,make,A,A,", "w,make,B,B,"])
        set_up(batch(rig, sheet, "--leave", user="laptop"), "accepted", "accepted")
        go_on(rig)
        set_up(batch(rig, sheet), "failed", "failed")
        unmark(rig, "broken", "A", "B"), pause(rig)
        set_up(batch(rig, sheet, "--retry-failed", "--leave"), "accepted", "accepted")
        look(rig, "A", "B")
        rows = batch(rig, sheet, "--cancel", user="laptop")
        go_on(rig), drain(rig)
        need(
            rig.starts() == {"A": 1, "B": 1},
            f"--cancel gave {states(rows)}; the starts are {dict(rig.starts())}",
        )


main(globals())
