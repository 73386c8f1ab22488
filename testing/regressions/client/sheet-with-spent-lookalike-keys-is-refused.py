"""A sheet's keys were spent before they could be refused. Running it again must give their jobs."""

from steps import *


def case_a_sheet_whose_doubtful_keys_are_spent_resumes():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        keys = ["run7.1", "run7.2"] if os.environ.get("CONTROL") else ["run7.1", "run7.10", "40.000"]
        sheet = rig.sheet(["key,tag", *(f"{key},t{at}" for at, key in enumerate(keys))])
        change_tasks(rig, "require_key = true", "require_key = false")
        rig.cli("batch", sheet, "--worker", "w", "--task", "reagent")
        change_tasks(rig, "require_key = false", "require_key = true")
        rig.cli("tasks", "w")
        rig.cli("batch", sheet, "--worker", "w", "--task", "reagent", "--out", "results")
        need(list(rig.starts().values()) == [1] * len(keys), f"the starts are {dict(rig.starts())}")


main(globals())
