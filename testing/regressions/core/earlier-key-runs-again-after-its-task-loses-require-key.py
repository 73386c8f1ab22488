"""docs/tasks.md: the keys that a task had used when it gained `require_key` "stay spent if it loses it"."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_earlier_key_stays_spent():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        change_tasks(rig, "require_key = true", "require_key = false")
        if CONTROL:
            change_tasks(rig, "require_key = false", "require_key = true")
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        change_tasks(rig, "require_key = false", "require_key = true")
        held = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        need(held["state"] == "conflict", f"set-up: {held}")
        change_tasks(rig, "require_key = true", "require_key = false")
        again = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        need(rig.starts()["FC1"] == 1, f"the repeat of a `conflict` is {again['state']}, and FC1 ran twice")


main(globals())
