"""Plates that share a control, corrected sheets and `--again`, in a home that has been restored.

Right: no plate gets another's job unasked, and one `--again` makes one run. With CONTROL=1 the home stays whole."""

import rig as module
from harms import *


def case_another_plate_is_asked_and_each_keeps_its_control():
    with Rig() as rig:
        backed_up(rig)
        monday, tuesday = sheet_of(rig, "ac", "monday.csv"), sheet_of(rig, "bc", "tuesday.csv")
        first = rows(rig, monday)
        do(rig, RESTORE)
        need_to_be_stopped(rig, "--resume keeps", tuesday)
        need_starts(rig, a=1, b=0, c=1)
        second = rows(rig, tuesday, "--again")
        do(rig, RESTORE)
        need_to_be_stopped(rig, "--resume keeps", monday)
        need(rows(rig, monday, "--resume") == first, "Monday's plate got other jobs")
        need(rows(rig, tuesday, "--resume") == second, "Tuesday's plate got other jobs")
        need_starts(rig, a=1, b=1, c=2)


def case_a_plate_that_is_left_does_not_get_an_earlier_control():
    if CONTROL:
        return
    with Rig() as rig:
        backed_up(rig)
        rows(rig, sheet_of(rig, "ac", "monday.csv"))
        do(rig, RESTORE), stop(rig)
        tuesday = sheet_of(rig, "bc", "tuesday.csv")
        rig.cli("batch", tuesday, "--leave", "--wait", "60s")
        start(rig)
        lines = [json.loads(it) for it in rig.cli("batch", tuesday, ok=False).stdout.splitlines()]
        states = {it["params"]["tag"]: it["state"] for it in lines}
        need(states in ({}, {"b": "succeeded", "c": "conflict"}), f"the rows are {states}")
        need_to_be_stopped(rig, "--resume keeps", tuesday)
        need_starts(rig, a=1, c=1)


def case_a_corrected_sheet_keeps_its_other_rows():
    with Rig() as rig:
        first = rows(rig, backed_up(rig))
        do(rig, RESTORE)
        corrected = sheet_of(rig, "xbb")
        need_to_be_stopped(rig, "--resume keeps", corrected)
        need(rows(rig, corrected, "--resume")[1:] == first[1:], "the rows got other jobs")
        rows(rig, corrected)
        need_starts(rig, a=1, b=2, x=1)


def case_a_rerun_that_the_home_has_lost_is_collected_and_not_repeated():
    with Rig() as rig:
        sheet = backed_up(rig)
        rows(rig, sheet), back_up(rig)
        rerun = rows(rig, sheet, "--again")
        do(rig, RESTORE)
        if not CONTROL:
            need_to_be_stopped(rig, "Resume it without --again", sheet, "--again")
        need(rows(rig, sheet) == rerun, "the rows got the jobs from before --again")
        need_starts(rig, a=2, b=4)
        rows(rig, sheet, "--again")
        need_starts(rig, a=3, b=6)


def case_two_machines_that_leave_a_rerun_make_one():
    with Rig() as rig:
        sheet = backed_up(rig)
        first = rows(rig, sheet)
        back_up(rig), stop(rig)
        for machine in set(MACHINES):
            rig.cli("batch", sheet, "--again", "--leave", "--wait", "60s", user=machine)
        start(rig)
        for machine in MACHINES:
            rig.cli("batch", sheet, user=machine, ok=False)
        one, other = (rows(rig, sheet, user=it) for it in MACHINES)
        need_starts(rig, a=2, b=4)
        need(one == other and not set(one) & set(first), "the machines lack the new jobs")


def case_rows_outlast_deleted_results_and_the_workers_disk():
    with Rig() as rig:
        sheet = backed_up(rig)
        first = rows(rig, sheet)
        rig.cli("delete", first[0])
        stop(rig), remove_the_workers_folders(rig)
        rig.cli("worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
        start(rig), do(rig, RESTORE)
        need(rows(rig, sheet) == first, "the rows got other jobs")
        need_starts(rig, a=1, b=2)


def case_a_worker_of_the_last_release_runs_sheets_and_the_home_guards_them():
    earlier = os.environ.get("SEALRUN_050") or sys.exit(77)
    with Rig() as rig:
        module.BINARY = Path(earlier)
        rig.add_worker("w", rig.add_user())
        module.BINARY = BINARY
        rig.cli("run", "w", "spend", "tag=earlier"), back_up(rig)
        sheet = sheet_of(rig, "abb")
        need(rows(rig, sheet) == rows(rig, sheet), "the rows got other jobs")
        rerun = rows(rig, sheet, "--again")
        stop(rig), start(rig)
        need(rows(rig, sheet) == rerun, "the upgraded worker gave the rows other jobs")
        do(rig, "rm -r alice/outbox; cp -a old/outbox alice")
        rig.cli("batch", sheet, ok=False)
        need_starts(rig, a=2, b=4)


main(globals())
