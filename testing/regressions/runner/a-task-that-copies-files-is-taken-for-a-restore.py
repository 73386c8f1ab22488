"""Tasks keep copying, dating and renaming their files while backups read them. Nothing is restored, so only a task
that really goes back to an earlier version needs `rewinds`."""

from rig import *

PYTHON_COPY = "import shutil, sys; shutil.copytree(sys.argv[1], '.', dirs_exist_ok=True)"
# Each is repeated, after the instrument has added to $RUN.
SOUND = {
    "cp": "cp -a $RUN/. .",
    "cp_newer": "cp -au $RUN/. .",
    "rsync": "rsync -a $RUN/ .",
    "rsync_in_place": "rsync -a --inplace $RUN/ .",
    "python": f'{sys.executable} -c "{PYTHON_COPY}" $RUN',
    "edit": "echo $n >> log; sed -i s/1/2/ log; chmod a-w log; chmod u+w log; ln -f log link",
    "rename": "echo $n >> fit; mv fit fit.old; echo NaN > fit; sleep 0.3; mv fit.old fit",
    "best": "echo $n > model$n; sleep 0.3; cp -p model$n best",
    "template": "cp -p /etc/passwd settings; sleep 0.3; echo $n >> settings",
    "zip": "echo $n > reads; sleep 0.3; gzip -f reads",
    "shorten": "seq 100 > table; sleep 0.3; echo $n > table",
}
# A file is away for long enough to count as deleted, and comes back as its newest version.
AWAY = {
    "gzip": ("gzip lane/reads", "gunzip lane/reads.gz"),
    "other_disk": ("far=$(mktemp -dp /dev/shm); mv lane $far", "mv $far/lane .; rmdir $far"),
    "tar": ("tar -cf lane.tar --remove-files lane", "tar -xf lane.tar"),
    "fetch_again": ("rsync -a $RUN/ .; sleep 0.3; gzip lane/image", "rsync -a $RUN/ ."),
}
CHECKPOINT = "echo 0 > fit; cp -p fit ~; sleep 0.3; echo NaN > fit; cp -p ~/fit ."


def outcomes(steps, more="", rounds=12):
    loop = (
        "set -e; RUN=$TMPDIR/run; mkdir -p $RUN/lane; head -c 2000000 /dev/zero > $RUN/lane/image; n=0; "
        f"while ((n++ < {rounds})); do echo $n >> $RUN/log; %s; sleep 0.$((n %% 4)); done"
    )
    tasks = "".join(shell_task(name, loop % step, more=more) for name, step in steps.items())
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        runs = [rig.spawn(name, "run", "w", name, "--key", name) for name in steps]
        while any(run.poll() is None for run in runs):
            subprocess.run(["rsync", "-a", "w.jobs", "backup"], cwd=rig.dir, capture_output=True)
            time.sleep(0.5)
        return {name: rig.job("status", f"w/{name}") for name in steps}


def need_success(jobs):
    wrong = {name: job.get("note") for name, job in jobs.items() if job["state"] != "succeeded"}
    need(not wrong, f"these did not succeed: {wrong}")


def case_sound_tasks_succeed():
    need_success(outcomes(SOUND))


def case_a_file_may_leave_and_come_back():
    trip = "sleep 1; mkdir lane; echo 1 > lane/reads; sleep 2; %s; sleep 2; %s"
    need_success(outcomes({name: trip % ways for name, ways in AWAY.items()}, rounds=1))


def case_a_task_that_goes_back_is_told_the_setting():
    job = outcomes({"fit": CHECKPOINT})["fit"]
    need(job["state"] == "interrupted" and "`rewinds = true`" in job["note"], f"it ended as {job}")
    job = outcomes({"fit": CHECKPOINT}, "rewinds = true")["fit"]
    need(job["state"] == "succeeded", f"with the setting it ended as {job}")


main(globals())
