"""Nothing above a running job's `out` is restored, from a backup of the run folder. The control restores nothing."""

from restores import *
from rig import main


def case_a_file_that_the_task_had_deleted_comes_back():
    is_noticed("rsync -a $OLD/$JOB/out/ $JOB/out", DELETE, 3)


def case_a_file_is_put_back_just_after_it_was_rewritten():
    is_noticed("rsync -a $OLD/$JOB/out/ $JOB/out", REWRITE)


def case_it_is_put_back_in_place():
    is_noticed("cp -a $OLD/$JOB/out/. $JOB/out", REWRITE)


def case_one_file_is_put_back_with_its_time():
    is_noticed("cp -p $OLD/$JOB/out/reads $JOB/out", APPEND)


main(globals())
