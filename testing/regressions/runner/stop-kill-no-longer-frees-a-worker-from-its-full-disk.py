"""A disk fills during a run. The owner runs `worker stop --kill`, and takes the worker to a larger disk. Needs root.
CONTROL=1 leaves room on the first."""

from steps import *


@contextlib.contextmanager
def killed_on_a_full_disk():
    with Rig() as rig:
        disk, go = rig.small_disk(200), rig.lab / "go"
        say = lambda word: f"echo {word} >> {rig.counter}"
        script = (
            f"{say('began')}; until [ -e {go} ]; do sleep 0.1; done; seq 3000; {say('printed')}; sleep 600"
        )
        rig.add_worker("w", rig.add_user(), under=disk, tasks=shell_task("seq", script))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["began"], "the start")
        if not os.environ.get("CONTROL"):
            # It also takes the room that the worker gives back.
            fill = f"while :; do cat /dev/zero >> {disk}/filler; {say('full')}; sleep 0.01; done"
            rig.processes["filler"] = subprocess.Popen(["sh", "-c", fill], stderr=subprocess.DEVNULL)
            until(lambda: rig.starts()["full"], "a full disk")
            time.sleep(7)
        go.touch()
        until(lambda: rig.starts()["printed"], "the lines")
        time.sleep(2)
        rig.cli("worker", "stop", "--kill", "--dir", disk / "w")
        rig.processes.pop("w").wait()
        (rig.dir / "large").mkdir()
        rig.folders["w"] = rig.dir / "large/w"
        yield rig, disk


def case_a_recovery():
    with killed_on_a_full_disk() as (rig, _):
        recover = rig.spawn("recover", "worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
        until(lambda: recover.poll() is not None, "`worker recover` to end", 20)


main(globals())
