"""A worker is replaced during a run, and its former folder is kept. The replacement is stopped once before it has taken
the run over. CONTROL=1 does not stop it."""

from steps import *

CONTROL = os.environ.get("CONTROL")


@contextlib.contextmanager
def a_run_without_its_worker(name):
    with Rig() as rig:
        old, go = rig.dir / "old/w", rig.lab / "go"
        init = ["worker", "init", "--dir", old, *rig.relay_flags(None), "--owner", rig.add_user()]
        rig.addresses["w"] = rig.cli(*init).stdout.strip()
        script = f"echo began >> {rig.counter}; until [ -e {go} ]; do sleep 0.1; done; seq 99999 > reads"
        with open(old / "worker.toml", "a") as config:
            config.write(shell_task("seq", script, more="require_key = true"))
        shutil.copytree(old, rig.dir / "backup")
        rig.folders["w"] = old
        start(rig), rig.cli("add", "w", rig.addresses["w"]), rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["began"], "the start")
        stop(rig)
        rig.folders["w"] = rig.dir / name
        yield rig, lambda: (go.touch(), rig.cli("worker", "stop", "--wait", "--dir", old, ok=False))
        start(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        need(job["state"] == "succeeded", f"it is {job['state']}, with {list(rig.dir.glob('got/*'))}")


def case_a_recovery_that_is_stopped_while_it_waits():
    with a_run_without_its_worker("old/v") as (rig, end_the_run):
        recover = rig.spawn("recover", "worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
        until(lambda: "adopting" in (rig.dir / "recover.err").read_text(), "the adoption")
        until((rig.folders["w"] / "worker.toml").exists, "the settings")
        time.sleep(1)
        if not CONTROL:
            recover.terminate(), recover.wait()
        end_the_run(), recover.wait(30)


def case_an_early_backup_that_first_starts_offline():
    with a_run_without_its_worker("new/w") as (rig, end_the_run):
        end_the_run()
        shutil.copytree(rig.dir / "backup", rig.folders["w"])
        if not CONTROL:
            rig.kill("relay0"), rig.start_worker("w")
            until(lambda: rig.cli("worker", "status", "--dir", "new/w", ok=False).stdout, "its start")
            stop(rig), rig.start_relay(0)


main(globals())
