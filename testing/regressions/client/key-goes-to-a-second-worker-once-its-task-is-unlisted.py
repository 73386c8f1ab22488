"""Bob submits a reagent to `w`, and does not wait for it. Later `w` no longer lists that task for him, and he gives the key to `v`.
CONTROL=1: `w` still lists it."""

from steps import *


def runs_once(unlist):
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice)
        rig.add_worker("v", alice)
        config = rig.folders["v"] / "worker.toml"
        config.write_text(config.read_text().replace("tasks.reagent", "tasks.reagent2"))
        rig.cli("worker", "reload", "--dir", rig.folders["v"])
        rig.add_colleague("bob")
        rig.add_colleague("bob", "v")
        rig.cli("submit", "w", "reagent", "tag=a", "seconds=1", "--key", "FC1", user="bob")
        time.sleep(2)
        if not os.environ.get("CONTROL"):
            unlist(rig)
        rig.cli("workers", user="bob")
        job = rig.job("run", "v", "reagent2", "tag=a", "--key", "FC1", user="bob")
        need(rig.starts()["a"] == 1, f"exit {job['rc']}, and FC1 ran {rig.starts()['a']} times")


def case_the_lab_renames_the_task():
    runs_once(lambda rig: change_tasks(rig, "tasks.reagent", "tasks.reagent2"))


def case_his_access_to_the_first_worker_ends():
    runs_once(lambda rig: rig.cli("worker", "revoke", "--dir", rig.folders["w"], "bob"))


main(globals())
