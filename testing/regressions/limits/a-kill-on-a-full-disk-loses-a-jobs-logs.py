"""A task prints while its disk is full, and `worker stop --kill` comes before there is room. CONTROL=1 leaves room."""

from steps import *

LINES = 17000


def case_unsaved_logs_outlast_their_worker():
    with Rig() as rig:
        disk, go = rig.small_disk(400), rig.lab / "go"
        say = lambda word: f"echo {word} >> {rig.counter}"
        script = (
            f"{say('began')}; until [ -e {go} ]; do sleep 0.1; done; seq {LINES}; {say('printed')}; sleep 600"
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
        time.sleep(3)
        rig.cli("worker", "stop", "--kill", "--dir", disk / "w")
        rig.processes.pop("w").wait()
        if "filler" in rig.processes:
            rig.kill("filler"), time.sleep(1), (disk / "filler").unlink()
        start(rig)
        rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        rig.cli("worker", "kept", "--dir", disk / "w", "--out", "kept")
        logs = [*(rig.dir / "got").rglob("stdout"), *(rig.dir / "kept").rglob("stdout")]
        lines = max([log.read_text().count("\n") for log in logs], default=0)
        need(lines == LINES, f"only {lines} of its {LINES} lines are anywhere")


main(globals())
