"""Nothing above a running job's `out` is restored, from a backup of the run folder. The control restores nothing."""

from restores import *
from rig import main


def case_a_file_that_the_task_had_deleted_comes_back():
    is_noticed("rsync -a $OLD/$JOB/out/ $JOB/out", DELETE, 3)


def case_a_deleted_file_comes_back_with_older_bytes():
    steps = APPEND[0], "echo 2 >> reads; mv reads whole", {"whole": "1\n2\n"}
    is_noticed("cp -p $OLD/$JOB/out/reads $JOB/out", steps, 3)


def case_a_file_is_put_back_just_after_it_was_rewritten():
    is_noticed("rsync -a $OLD/$JOB/out/ $JOB/out", REWRITE)


def case_it_is_put_back_in_place():
    is_noticed("cp -a $OLD/$JOB/out/. $JOB/out", REWRITE)


def case_one_file_is_put_back_with_its_time():
    is_noticed("cp -p $OLD/$JOB/out/reads $JOB/out", APPEND)


def case_it_is_put_back_from_an_archive():
    is_noticed("tar -cC $OLD $JOB/out/reads | tar -x", APPEND, 3)


def case_its_writer_has_it_open():
    steps = "exec 3>> reads; sleep 1; echo 1 >&3", "echo 2 >&3", APPEND[2]
    for tool in "cp -p", "rsync -a":
        is_noticed(f"{tool} $OLD/$JOB/out/reads $JOB/out", steps, 3)


def case_a_folder_inside_is_swapped():
    steps = (
        "mkdir lane; echo 1 > lane/reads; trap 'mv lane/* .; rmdir lane' EXIT",
        "echo 2 >> lane/reads",
        APPEND[2],
    )
    is_noticed("mv $JOB/out/lane ../broken; mv $OLD/$JOB/out/lane $JOB/out", steps)


main(globals())
