"""A home loses what `--again` did, and the sheet is then edited, or shares its control with another.

Right: no row runs a third time, and none gets another's job unasked. With CONTROL=1 the home stays whole."""

from harms import *

OLDER_OUTBOX = "rm -r alice/outbox; cp -a old/outbox alice"


def run_twice(rig, harm):
    sheet = backed_up(rig)
    rows(rig, sheet), back_up(rig)
    rerun = rows(rig, sheet, "--again")
    do(rig, harm)
    return rerun


def need_a_question(rig, sheet):
    if not CONTROL:
        need_to_be_stopped(rig, "--resume keeps", sheet)


def case_an_added_row_does_not_repeat_the_rerun():
    with Rig() as rig:
        rerun = run_twice(rig, OLDER_OUTBOX)
        longer = sheet_of(rig, "abbx")
        rig.cli("batch", longer, ok=False)
        need_starts(rig, a=2, b=4)
        need_a_question(rig, longer)
        need(rows(rig, longer, "--resume")[:3] == rerun, "the rows lack the rerun's jobs")
        need(rows(rig, longer)[:3] == rerun, "the rows have lost the rerun's jobs")
        need_starts(rig, a=2, b=4, x=1)


def case_nor_does_it_while_the_worker_is_off():
    with Rig() as rig:
        rerun = run_twice(rig, OLDER_OUTBOX)
        longer = sheet_of(rig, "abbx")
        stop(rig), rig.cli("batch", longer, "--leave", "--wait", "60s"), start(rig)
        rig.cli("batch", longer, ok=False)
        need_starts(rig, a=2, b=4)
        need_a_question(rig, longer)
        need(rows(rig, longer, "--resume")[:3] == rerun, "the rows lack the rerun's jobs")
        need_starts(rig, a=2, b=4, x=1)


def case_an_added_row_does_not_bring_back_the_replaced_jobs_unasked():
    with Rig() as rig:
        rerun = run_twice(rig, RESTORE)
        longer = sheet_of(rig, "abbx", "longer.csv")
        need_a_question(rig, longer)
        need(rows(rig, "sheet.csv") == rerun, "the unchanged sheet lacks the rerun's jobs")
        need(rows(rig, longer)[:3] == rerun, "the longer sheet lacks the rerun's jobs")
        need_starts(rig, a=2, b=4, x=1)


def case_collecting_one_plate_leaves_another_its_control():
    with Rig() as rig:
        backed_up(rig)
        monday, tuesday = sheet_of(rig, "ac", "monday.csv"), sheet_of(rig, "bc", "tuesday.csv")
        first = rows(rig, monday)
        back_up(rig)
        second = rows(rig, tuesday, "--again")
        do(rig, RESTORE)
        for _ in range(2):
            need(rows(rig, tuesday, "--resume") == second, "Tuesday's plate got other jobs")
            need(rows(rig, monday, "--resume") == first, "Monday's plate got Tuesday's control")
        need_starts(rig, a=1, b=1, c=2)


def case_a_lost_plate_does_not_get_the_control_of_one_that_the_home_has():
    with Rig() as rig:
        backed_up(rig)
        monday, tuesday = sheet_of(rig, "ac", "monday.csv"), sheet_of(rig, "bc", "tuesday.csv")
        first = rows(rig, monday)
        do(rig, RESTORE)
        second = rows(rig, tuesday, "--again")
        for _ in range(2):
            need(rows(rig, monday, "--resume") == first, "Monday's plate got Tuesday's control")
            need(rows(rig, tuesday, "--resume") == second, "Tuesday's plate got other jobs")
        need_starts(rig, a=1, b=1, c=2)


main(globals())
