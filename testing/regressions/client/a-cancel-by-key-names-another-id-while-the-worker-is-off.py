"""A pending request is cancelled by its key while its worker is off. CONTROL=1 cancels it by its ID."""

from steps import *


def case_the_cancel_names_the_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("worker", "pause", "--dir", "w"), rig.cli("tasks", "w"), stop(rig)
        job = rig.job("submit", "w", "reagent", "tag=a", "--key", "FC1", "--wait", "3s")["job"]
        cancel = rig.cli("cancel", job if os.environ.get("CONTROL") else "w/FC1", "--wait", "3s", ok=False)
        said = cancel.stdout + cancel.stderr
        need(job[:12] in said, f"the cancel names another job: {said!r}")


main(globals())
