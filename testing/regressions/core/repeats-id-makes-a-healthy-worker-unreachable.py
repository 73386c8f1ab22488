"""`submit --leave` of a repeat prints the repeat's ID. Another of the user's machines cancels by that ID."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
SUBMIT = ("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")


def case_the_printed_id_names_the_job_on_any_machine():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        rig.cli("tasks", "w", user="laptop")
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        if not CONTROL:
            rig.cli(*SUBMIT)
        stop(rig)
        printed = rig.cli(*SUBMIT, user="laptop").stdout.strip()
        start(rig)
        time.sleep(2)
        job = rig.job("cancel", printed)
        need(job.get("state") == "cancelled", f"the worker is up, and `cancel` says {job.get('error')}")


main(globals())
