"""A home does not take an earlier part of a missing segment for the whole.

CONTROL=1 takes the backup after the reagent has run.
"""

from synchronised import *


def case_the_file_is_put_back_from_a_backup():
    with Rig() as rig:
        owner, home, backup = rig.add_user(), rig.dir / "alice", rig.dir / "backup"
        rig.add_worker("w", owner), rig.add_worker("spare", owner)
        work = ["reagent", "tag=FC1", "--key", "FC1"]
        rsync(home, backup)
        rig.cli("run", "w", *work)
        if CONTROL:
            rsync(home, backup)
        for segment in home.glob("outbox/0000000?-*"):
            segment.unlink()
        rig.cli("doctor", ok=False)
        rsync(backup, home)

        done = rig.cli("run", "spare", *work, ok=False)
        need(rig.starts()["FC1"] == 1, f"`run` exited {done.returncode}: {dict(rig.starts())}")


main(globals())
