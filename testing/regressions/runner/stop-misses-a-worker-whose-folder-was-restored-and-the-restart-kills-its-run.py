"""A worker's folder is replaced by its backup during a run. CONTROL=1 restores it in place instead."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def restore_during_a_run(rig, restore):
    script = (
        f"echo $SEALRUN_KEY >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done; echo A > reads"
    )
    rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true\nslots = 1"))
    rig.cli("run", "w", "spend", "tag=warm")
    subprocess.run("rsync -a w/ backup", shell=True, cwd=rig.dir)
    for key in ("FC1", "FC2"):
        rig.cli("submit", "w", "seq", "--key", key)
    until(lambda: rig.starts()["FC1"], "the run")
    subprocess.run("rsync -a backup/ w" if CONTROL else restore, shell=True, cwd=rig.dir, check=True)


def case_a_restart_spares_the_run():
    with Rig() as rig:
        restore_during_a_run(rig, "rm -rf w && cp -a backup w")
        if rig.cli("worker", "stop", "--dir", "w", ok=False).returncode != 0:
            stop(rig)
        rig.spawn("again", "worker", "run", "--dir", "w")
        until(lambda: "adopting" in (rig.dir / "again.err").read_text(), "the restart")
        until(lambda: "w" not in rig.processes or rig.processes["w"].poll() is not None, "one worker")
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/FC1", "--wait", "30s")
        need(job["state"] == "succeeded", f"after `stop` and `run`, FC1 is {job['state']}")


def case_nothing_starts_after_stop():
    with Rig() as rig:
        restore_during_a_run(rig, "mv w w.before && cp -a backup w")
        if rig.cli("worker", "stop", "--dir", "w", ok=False).returncode == 0:
            (rig.lab / "go").touch()
            until(lambda: rig.starts()["FC2"] or rig.processes["w"].poll() is not None, "the worker's exit")
            need(not rig.starts()["FC2"], "`worker stop` said stopped, and the worker then started FC2")


main(globals())
