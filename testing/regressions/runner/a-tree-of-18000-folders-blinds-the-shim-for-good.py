"""A job whose file is cut back by a restore ends `interrupted`, however many folders it has.

Linux queues an event for each watch that the shim removes, so a walk of a large tree could overflow the queue by itself.
The task moves a finished tree of folders into its result. With CONTROL=1 that has 16,000 folders, and not 19,000.
"""

from steps import *

QUEUE = int(Path("/proc/sys/fs/inotify/max_queued_events").read_text())
FOLDERS = QUEUE - 384 if os.environ.get("CONTROL") == "1" else QUEUE + 2616


def shims_cpu(rig):
    children = Path(f"/proc/{rig.processes['w'].pid}/task").glob("*/children")
    shims = [pid for it in children for pid in it.read_text().split()]
    fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in shims]
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def case_a_restore_is_seen_in_a_large_tree():
    with Rig() as rig:
        wait = lambda n: f"echo at-{n} >> {rig.counter}; until [ -e {rig.lab}/{n} ]; do sleep 0.1; done"
        script = f'sleep 1; mkdir "$TMPDIR/tiles"; (cd "$TMPDIR/tiles"; mkdir $(seq {FOLDERS})); mv "$TMPDIR/tiles" .'
        script += f"; sleep 8; echo 1 > lines; {wait(1)}; echo 2 >> lines; {wait(2)}; echo 3 >> lines"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("image", script, more="require_key = true"))
        rig.cli("submit", "w", "image", "--key", "FC1")
        for step in (1, 2):
            until(lambda step=step: rig.starts()[f"at-{step}"], "the next line", 90)
            before = shims_cpu(rig)
            time.sleep(8)
            share = (shims_cpu(rig) - before) / 8
            files = [next(rig.dir.glob("w.jobs/work/*/*/out/lines")), rig.dir / "backup"]
            shutil.copy2(*(files if step == 1 else reversed(files)))
            time.sleep(8)
            (rig.lab / str(step)).touch()
        state = rig.job("wait", "w/FC1", "--out", "out")["state"]
        said = f"the shim took {share:.0%} of a core while the task slept"
        lines = (rig.dir / "out/lines").read_text().split()
        need(state == "interrupted", f"it {state} with the lines {lines}, and {said}")
        return said


main(globals())
