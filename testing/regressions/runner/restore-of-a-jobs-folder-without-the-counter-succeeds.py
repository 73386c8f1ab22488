"""A running job's folder is restored, and the shim's counter is not. The control restores nothing."""

from restores import *
from rig import main


def case_all_but_the_counter():
    is_noticed("rsync -a --exclude='*.tripwire' $OLD/ .", APPEND)


def case_only_the_jobs_folder_by_rsync():
    is_noticed("rsync -a $OLD/$JOB/ $JOB", DELETE, 3)


def case_only_the_jobs_folder_in_place():
    is_noticed("cp -a $OLD/$JOB/. $JOB", REWRITE)


def case_a_task_may_go_back_to_its_own_checkpoint():
    first, second = "echo 0 > fit; rsync -a ./ ~/saved", "echo NaN > fit; sleep 1; rsync -a ~/saved/ ."
    is_noticed(":", (first, second, {"fit": "0\n"}), more="rewinds = true")


main(globals())
