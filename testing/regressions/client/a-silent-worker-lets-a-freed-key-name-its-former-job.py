"""A key is freed and run again from a laptop. The workstation then sleeps, with its connection open, and the desktop
names the key. With CONTROL=1 the worker is killed instead, and the mirrors answer."""

from steps import *


@contextlib.contextmanager
def lab():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("sum", 'md5sum < "$1"', "data"))
        second_machine(rig)
        rig.cli("run", "w", "reagent", "tag=old", "bytes=10", "--key", "FC1")
        rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "FC1")
        rig.cli("run", "w", "reagent", "tag=new", "bytes=10", "--key", "FC1", user="laptop")
        rig.cli("worker", "stop", "--dir", rig.folders["w"]), rig.kill("w"), start(rig)
        rig.cli("run", "w", "spend", "tag=up", user="laptop")
        rig.processes["w"].send_signal(signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGSTOP)
        yield rig


def case_a_step():
    with lab() as rig:
        step = ("w", "sum", "data=sealrun://w/FC1/data.bin", "--key", "S")
        rig.cli("submit", *step, "--wait", "12s", ok=False)
        rig.kill("w"), start(rig), rig.cli("resume", "--wait", "60s", ok=False)
        said = rig.cli("wait", "w/S", "--wait", "20s", ok=False)
        need(
            said.stdout != Path(f"{rig.counter}.old.md5").read_text(), "the step ran on the former job's file"
        )


main(globals())
