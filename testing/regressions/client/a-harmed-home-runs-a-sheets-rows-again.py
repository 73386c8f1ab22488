"""A sheet of three rows without keys runs, its home is harmed or has a copy, and the sheet runs again.

Right: each row has run once, and the second command reports the first one's jobs. With CONTROL=1 there is one whole home."""

from harms import *


def repeats_nothing(harm):
    with Rig() as rig:
        sheet = backed_up(rig)
        first = jobs(rig.cli("batch", sheet))
        do(rig, harm)
        second = rig.cli("batch", sheet, ok=False)
        need_starts(rig, a=1, b=2)
        need(second.returncode == 0 and jobs(second) == first, f"the rows got other jobs: {second.stderr}")


def case_cp_and_then_rsync_with_delete():
    repeats_nothing("cp -a old/. alice; rsync -a --delete old/ alice")


def case_rsync_with_attributes_and_delete():
    repeats_nothing("rsync -aX --delete old/ alice")


def case_the_backup_replaces_the_home():
    repeats_nothing(RESTORE)


def case_another_machine_that_was_never_synchronised():
    repeats_nothing("mv alice desktop; mv old alice")


def case_two_machines_at_once():
    with Rig() as rig:
        sheet = backed_up(rig)
        both = [rig.spawn(f"batch{at}", "batch", sheet, user=it) for at, it in enumerate(MACHINES)]
        codes = [it.wait(120) for it in both]
        need_starts(rig, a=1, b=2)
        need(codes == [0, 0], f"the commands exited with {codes}")


def case_two_machines_leave_it_while_the_worker_is_off():
    with Rig() as rig:
        sheet = backed_up(rig)
        stop(rig)
        for machine in MACHINES:
            rig.cli("batch", sheet, "--leave", "--wait", "60s", user=machine)
        start(rig)
        one, other = (jobs(rig.cli("batch", sheet, user=it)) for it in MACHINES)
        need_starts(rig, a=1, b=2)
        need(one == other, "the machines have different jobs")


main(globals())
