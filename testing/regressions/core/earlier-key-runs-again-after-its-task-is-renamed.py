"""FC1 ran before its task gained `require_key`, and is then spent for everyone. Later the lab renames the task."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def spent_for_everyone(rig):
    rig.add_worker("w", rig.add_user())
    rig.add_colleague("bob")
    if not CONTROL:
        change_tasks(rig, "require_key = true", "require_key = false")
    rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1")
    change_tasks(rig, "require_key = false", "require_key = true")
    job = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", user="bob")
    need(job["state"] == "conflict", f"set-up: {job}")
    change_tasks(rig, "[tasks.reagent]", "[tasks.reagent2]")


def case_the_key_stays_spent():
    with Rig() as rig:
        spent_for_everyone(rig)
        rig.job("run", "w", "reagent2", "tag=FC1", "--key", "FC1", user="bob")
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")


def case_a_cancel_does_not_call_it_unused():
    with Rig() as rig:
        spent_for_everyone(rig)
        job = rig.job("cancel", "w/FC1", user="bob")
        need(
            job.get("key_scope") != "worker",
            "FC1 has run, and the cancel says that it never started and never will",
        )


def case_the_fleet_keeps_its_claim():
    with Rig() as rig:
        fleet(rig), invite(rig, "bob")
        rig.folders["w"] = rig.dir / "seq"
        rig.cli("run", "seq", "spend", "tag=warm")
        if not CONTROL:
            change_tasks(rig, "require_key = true", "require_key = false")
        rig.cli("run", "seq", "reagent", "tag=FC1", "--key", "FC1")
        add_fleet_worker(rig, "seq2")
        for old, new in (
            ("require_key = false", "require_key = true"),
            ("tasks.reagent]", "tasks.reagent2]"),
        ):
            change_tasks(rig, old, new)
            time.sleep(2)
        rig.job("cancel", "seq/FC1", user="bob")
        # Bob's own home would send nothing.
        invite(rig, "carl")
        job = rig.job("run", "seq2", "reagent", "tag=FC1", "--key", "FC1", user="carl")
        need(job["state"] == "conflict", f"the second worker's job is {job['state']}")
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")


main(globals())
