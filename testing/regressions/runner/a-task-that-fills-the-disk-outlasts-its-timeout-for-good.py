"""A task fills the disk with scratch, and complains until its timeout. Needs root. With CONTROL=1 it is silent."""

from rig import *


@contextlib.contextmanager
def a_runaway():
    with Rig() as rig:
        quiet = "2>/dev/null" if os.environ.get("CONTROL") else ""
        script = (
            f"echo $$ > {rig.counter}; until cat /dev/zero >> $TMPDIR/sorted {quiet}; do sleep 0.05; done"
        )
        task = shell_task("sort", script, more='timeout = "3s"')
        rig.add_worker("w", rig.add_user(), under=rig.small_disk(200), tasks=task)
        rig.cli("submit", "w", "sort", "--key", "A")
        until(rig.starts, "the start")
        yield rig


def case_it_is_stopped():
    with a_runaway() as rig:
        until(lambda: not Path("/proc", *rig.starts()).exists(), "a task with a timeout of 3 s to end", 18)


main(globals())
