"""The owner's commands look in the run folder that the worker's jobs use.

CONTROL=1 copies only the worker's folder, or restores a later backup.
"""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def sh(rig, line):
    subprocess.run(line, shell=True, cwd=rig.dir, check=True)


def stopped_during_a_run(rig):
    wait = (
        f"echo $$ > {rig.lab}/pid; echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done"
    )
    task = shell_task("seq", f"{wait}; echo ACGT > $HOME/reads", more="require_key = true")
    init = rig.cli("worker", "init", "--dir", "w", *rig.relay_flags(None), "--owner", rig.add_user())
    with open(rig.dir / "w/worker.toml", "a") as config:
        config.write(task)
    sh(rig, "cp -a w backup")
    rig.folders["w"] = rig.dir / "w"
    start(rig), rig.cli("add", "w", init.stdout.strip())
    rig.cli("submit", "w", "seq", "--key", "FC1")
    until(lambda: rig.starts()["FC1"], "the run")
    stop(rig)


def moved_during_a_run(rig):
    stopped_during_a_run(rig)
    sh(rig, f"mkdir new && cp -a w {'' if CONTROL else 'w.jobs'} new && mv w w.moved")
    rig.folders["w"] = rig.dir / "new/w"
    start(rig)


def kill_ends_the_run(rig):
    done = rig.cli("worker", "stop", "--kill", "--dir", rig.folders["w"], ok=False)
    is_alive = Path(f"/proc/{(rig.lab / 'pid').read_text().strip()}/cwd").exists()
    (rig.lab / "go").touch()
    need(done.returncode or not is_alive, f"{done.stderr.strip()!r}, but the task still runs")


def case_kill_after_a_move():
    with Rig() as rig:
        moved_during_a_run(rig)
        kill_ends_the_run(rig)


def case_kill_after_a_restore_of_the_first_backup():
    with Rig() as rig:
        stopped_during_a_run(rig)
        if CONTROL:
            sh(rig, "rm -rf backup && cp -a w backup")
        sh(rig, "rm -rf w && cp -a backup w")
        kill_ends_the_run(rig)


def case_kept_and_retire_after_a_move():
    with Rig() as rig:
        moved_during_a_run(rig)
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/FC1", "--wait", "30s")
        expect_set_up("worker kept" in job["note"], f"the note is {job['note']!r}")
        is_listed = job["job"] in rig.cli("worker", "kept", "--dir", "new/w").stdout
        code = rig.cli("worker", "retire", "--dir", "new/w", ok=False).returncode
        need(
            is_listed and code,
            f"`kept` lists the reagent's reads: {is_listed}, and `retire` exits with {code}",
        )


main(globals())
