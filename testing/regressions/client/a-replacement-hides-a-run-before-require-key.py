"""FC1 fails on a task that lacks `require_key`, and its replacement is cancelled. The owner then marks the task."""

from two_homes import *


def case_the_key_runs_neither_here_nor_elsewhere():
    for worker, flags in ("w", "--replace={}"), ("spare", "--wait=60s"):
        with Rig() as rig:
            owner = rig.add_user()
            rig.add_worker("w", owner), second_machine(rig)
            rig.cli("run", "w", "spend", "tag=FC1", "exit=1", "--key", "FC1", ok=False)
            rig.cli("worker", "pause", "--dir", rig.folders["w"])
            job = rig.job("submit", "w", "spend", "tag=FC1", "--key", "FC1", "--replace")["job"]
            rig.cli("cancel", job, ok=False)
            change_tasks(rig, "[tasks.spend]", "[tasks.spend]\nrequire_key = true")
            rig.cli("worker", "resume", "--dir", rig.folders["w"])
            rig.cli("add", "spare", rig.add_worker("spare", owner), user="laptop")
            rig.cli("run", worker, *FC1, flags.format(job), user="laptop", ok=False)
            need_one_start(rig)


main(globals())
