"""A file is restored with its time, where the shim does not watch it. CONTROL=1 leaves it watched."""

from sites import *

CONTROL = os.environ.get("CONTROL")
NO_INOTIFY = 'echo 0 > /proc/sys/user/max_inotify_instances; exec "$@"'


def restore(newer_folders, *wrapper):
    with Rig() as rig:
        wait = lambda n: f"echo at-{n} >> {rig.counter}; until [ -e {rig.lab}/{n} ]; do sleep 0.1; done"
        script = f"mkdir a; echo 1 > a/lines; sleep 2; mkdir $(seq {newer_folders}); {wait(1)}"
        script += f"; echo 2 >> a/lines; {wait(2)}; echo 3 >> a/lines"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("count", script))
        stop(rig), start_under(rig, "w", rig.folders["w"], *wrapper)
        job = rig.job("submit", "w", "count")["job"]
        for step in (1, 2):
            until(lambda step=step: rig.starts()[f"at-{step}"], "the next line")
            time.sleep(2)
            files = [next(rig.dir.glob("w.jobs/work/*/*/out/a/lines")), rig.dir / "backup"]
            shutil.copy2(*(files if step == 1 else reversed(files)))
            time.sleep(1)
            (rig.lab / str(step)).touch()
        if rig.job("wait", job, "--out", "out")["state"] == "succeeded":
            lines = (rig.dir / "out/a/lines").read_text().split()
            need(lines == ["1", "2", "3"], f"it succeeded with the lines {lines}")


def case_too_many_folders():
    restore(1 if CONTROL else 1100)


def case_no_inotify_instance():
    restore(1, *["unshare", "--map-root-user", "sh", "-c", NO_INOTIFY, "sh"] * (not CONTROL))


main(globals())
