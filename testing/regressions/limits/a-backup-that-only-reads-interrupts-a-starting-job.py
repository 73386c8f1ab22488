"""A backup puts access times back and renames its archive, in the first half second of a job.

CONTROL=1 leaves out `--atime-preserve`.
"""

from backups import *


def case_a_task_without_require_key():
    run_under_backups(warm_up)


def case_after_a_true_rename_between_jobs():
    def rename_and_back(rig, workers):
        warm_up(rig, workers)
        rig.processes["w"].send_signal(signal.SIGSTOP)
        workers.rename(rig.dir / "away").rename(workers)
        # A shim looks at its watch ten times a second at most.
        time.sleep(0.2)
        rig.processes["w"].send_signal(signal.SIGCONT)

    run_under_backups(rename_and_back)


main(globals())
