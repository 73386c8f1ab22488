"""After `rotate-key`, the laptop asks a question before the new key has reached it. The home is synchronised, and the worker
goes off. With CONTROL=1 the laptop asks nothing."""

from steps import *
from synchronised import CONTROL, rsync


@contextlib.contextmanager
def rotated():
    with Rig() as rig:
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        owner = rig.add_user()
        rig.add_worker("w", owner), rig.add_worker("spare", owner)
        os.utime(home / "identity", (time.time() - 60,) * 2)
        rig.cli("remove", "spare"), rsync(home, laptop), rig.cli("rotate-key")
        if not CONTROL:
            for address in rig.addresses.values():
                rig.cli("tasks", address, user="laptop", ok=False)
        rsync(home, laptop), rsync(laptop, home)
        yield rig


def case_a_job_can_be_left():
    with rotated() as rig:
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", "--wait", "30s")


def case_the_next_rotation_reaches_a_worker_without_a_name():
    with rotated() as rig:
        second_machine(rig, "thief"), rig.cli("rotate-key")
        rig.cli("run", rig.addresses["spare"], "spend", "tag=theft", "--wait", "20s", user="thief", ok=False)
        need(not rig.starts()["theft"], "the replaced key ran a job")


main(globals())
