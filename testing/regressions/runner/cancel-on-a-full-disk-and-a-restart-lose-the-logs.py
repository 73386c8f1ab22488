"""A job is cancelled on a full disk, and its worker is restarted before there is room. In the control the room comes first."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
LINES = 17000


def case_unsaved_logs_outlast_a_restart_of_the_worker():
    with Rig() as rig:
        disk = rig.small_disk(400)
        script = f"touch {rig.lab}/began; until [ -e {rig.lab}/go ]; do sleep 0.1; done; seq {LINES}; touch {rig.lab}/printed"
        rig.add_worker(
            "w", rig.add_user(), under=disk, tasks=shell_task("seq", script, more="require_key = true")
        )
        stop(rig)
        settings = rig.folders["w"] / "worker.toml"
        settings.write_text("slots = 1\n" + settings.read_text())
        start(rig)
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "began").exists, "the start")
        over = threading.Event()

        def fill():
            with open(disk / "filler", "wb", 0) as filler:
                while not over.is_set():
                    try:
                        filler.write(bytes(1 << 20))
                    except OSError:
                        time.sleep(0.002)
            (disk / "filler").unlink()

        (filling := threading.Thread(target=fill, daemon=True)).start()
        time.sleep(7)
        (rig.lab / "go").touch()
        until((rig.lab / "printed").exists, "the task's end")
        time.sleep(3)
        rig.job("cancel", "w/FC1", "--wait", "10s")
        if not CONTROL:
            stop(rig), start(rig)
            time.sleep(8)
        over.set()
        filling.join()
        time.sleep(5)
        if CONTROL:
            stop(rig), start(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "20s")
        rig.cli("worker", "kept", "--dir", rig.folders["w"], "--out", "kept")
        logs = [*(rig.dir / "got").rglob("stdout"), *(rig.dir / "kept").rglob("stdout")]
        lines = max([log.read_text().count("\n") for log in logs], default=0)
        need(lines == LINES, f"it is {job['state']}, and only {lines} of its {LINES} lines are anywhere")
        after = rig.job("run", "w", "seq", "--key", "FC2", "--out", "after", "--wait", "60s")
        need(after["state"] == "succeeded", f"the only slot is not free again: {after['state']}")


main(globals())
