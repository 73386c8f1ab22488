"""Two workers have the task `reagent`, and only `w` marks it. A key is spent on `w`, which then stops listing the task."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def spend_twice(unlist):
    with Rig() as rig:
        me = rig.add_user()
        for worker in "w", "v":
            rig.add_worker(worker, me)
            rig.add_colleague("bob", worker)
        config = rig.folders["v"] / "worker.toml"
        config.write_text(config.read_text().replace("require_key = true", ""))
        rig.cli("worker", "reload", "--dir", rig.folders["v"])
        request = ["reagent", "tag=S1", "--key", "FC1"]
        need(rig.job("run", "w", *request, user="bob")["key_scope"] == "worker", "the key was not needed")
        if not CONTROL:
            unlist(rig)
        rig.cli("workers", user="bob")
        done = rig.cli("run", "v", *request, user="bob", ok=False)
        need(rig.starts() == {"S1": 1}, f"with no --again it exited {done.returncode}: {dict(rig.starts())}")


def case_the_grant_ends():
    spend_twice(lambda rig: rig.cli("worker", "revoke", "--dir", rig.folders["w"], "bob"))


def case_the_task_is_renamed():
    spend_twice(lambda rig: change_tasks(rig, "[tasks.reagent]", "[tasks.reagent2]"))


main(globals())
