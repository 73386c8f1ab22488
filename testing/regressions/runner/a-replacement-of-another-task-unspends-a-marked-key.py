"""FC1 runs and fails on a task that lacks `require_key`, and its user replaces it by a job of another task. The owner then
marks the first task, which spends the keys that it has used. CONTROL=1 leaves the replacement out."""

from sites import *

CLEAN = shell_task("clean", "true")
RUN = ("spend", "tag=FC1", "--key", "FC1", "--wait", "60s")


def run_replace_and_mark(rig, worker, user, folders):
    rig.cli("run", worker, *RUN[:2], "exit=1", *RUN[2:], user=user, ok=False)
    need(rig.starts()["FC1"] == 1, "set-up: FC1 has not run")
    if not os.environ.get("CONTROL"):
        rig.cli("run", worker, "clean", "--key", "FC1", "--replace", user=user, ok=False)
    for folder in folders:
        config = rig.dir / folder / "worker.toml"
        config.write_text(config.read_text().replace("[tasks.spend]", "[tasks.spend]\nrequire_key = true"))
        rig.cli("worker", "reload", "--dir", folder)


def case_a_colleague_on_the_same_worker():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=CLEAN), rig.add_colleague("bob")
        run_replace_and_mark(rig, "w", "alice", ["w"])
        rig.cli("run", "w", *RUN, user="bob", ok=False)
        started_once(rig)


def case_a_colleague_on_another_worker_of_the_fleet():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig)
        (
            add_fleet_worker(rig, "seq", CLEAN),
            add_fleet_worker(rig, "seq2", CLEAN),
            invite(rig, "ada"),
            invite(rig, "bob"),
        )
        for worker in "seq", "seq2":
            rig.cli("run", worker, "reagent", "tag=warm", "--key", f"warm-{worker}", user="ada")
        run_replace_and_mark(rig, "seq", "ada", ["seq", "seq2"])
        for worker in "seq", "seq2":
            rig.cli("run", worker, "spend", "tag=marked", "--key", f"marked-{worker}", user="ada")
        rig.cli("run", "seq2", *RUN, user="bob", ok=False)
        started_once(rig)


main(globals())
