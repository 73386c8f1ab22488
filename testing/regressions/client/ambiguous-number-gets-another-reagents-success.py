"""Reagent 40 has run. Reagent 40000, saved as `40.000`, never runs and is given the other's success. CONTROL=1: it is 41 that has run."""

from steps import *


def gets_no_success(command):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        first = rig.job("run", "w", "reagent", "tag=a", "--key", "41" if os.environ.get("CONTROL") else "40")
        job = rig.job(*command(rig), user="laptop")
        need(
            job.get("job") != first["job"], f"exit {job['rc']}, {job.get('state')} as key {job.get('key')!r}"
        )


def case_a_command():
    gets_no_success(lambda _: ["run", "w", "reagent", "tag=a", "--key", "40.000"])


def case_a_sheet_on_a_second_machine():
    gets_no_success(lambda rig: ["batch", rig.sheet(["worker;task;key;tag", "w;reagent;40.000;a"])])


def case_the_other_is_still_running():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        keys = "41" if os.environ.get("CONTROL") else "40", "40.000"
        first, job = (rig.job("submit", "w", "reagent", "tag=a", "seconds=600", "--key", key) for key in keys)
        need(job.get("job") != first["job"], f"exit {job['rc']}, {job.get('state')}")


main(globals())
