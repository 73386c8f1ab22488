"""A file is cut back by a restore while the shim is paused, and its queue of events has overflowed.

With CONTROL=1 the queue has room.
"""

from sites import *

QUEUE = int(Path("/proc/sys/fs/inotify/max_queued_events").read_text())


def case_the_restore_is_noticed():
    with Rig() as rig:
        wait = lambda n: f"echo at-{n} >> {rig.counter}; until [ -e {rig.lab}/{n} ]; do sleep 0.1; done"
        script = f"echo $PPID > {rig.lab}/shim; echo 1 > lines; {wait(1)}; echo 2 >> lines; {wait(2)}"
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("count", f"{script}; echo 3 >> lines; cat lines")
        )
        job = rig.job("submit", "w", "count")["job"]
        until(lambda: rig.starts()["at-1"], "the first line")
        lines = next(rig.dir.glob("w.jobs/work/*/*/out/lines"))
        time.sleep(3)
        shutil.copy2(lines, rig.dir / "backup"), (rig.lab / "1").touch()
        until(lambda: rig.starts()["at-2"], "the second line")
        rig.processes["w"].send_signal(signal.SIGSTOP)  # Or it would wake its shim.
        time.sleep(3)
        shim = int((rig.lab / "shim").read_text())
        os.kill(shim, signal.SIGSTOP)
        for number in range(10 if os.environ.get("CONTROL") else QUEUE + 100):
            lines.with_name(f"log{number % 2}").touch()
        shutil.copy2(rig.dir / "backup", lines)
        os.kill(shim, signal.SIGCONT), rig.processes["w"].send_signal(signal.SIGCONT)
        time.sleep(3)
        (rig.lab / "2").touch()
        ended = rig.job("wait", job, "--wait", "60s")
        need(ended["state"] == "interrupted", f"it {ended['state']} with the lines {ended['stdout'].split()}")


main(globals())
