"""Shims share a semaphore, which keeps a flood from starving the journals. It delays a job, and never stops one."""

import ctypes

from rig import *

CLONE_NEWIPC, GETVAL, SETVAL = 0x08000000, 12, 16
libc = ctypes.CDLL(None)


def case_a_job_waits_for_a_turn_but_not_for_long_and_gives_it_back():
    need(libc.unshare(CLONE_NEWIPC) == 0, "cannot have semaphores of its own")
    with Rig() as rig:
        up = rig.lab / "up"
        tasks = shell_task("quick", "true") + shell_task("long", f"touch {up}; sleep 600")
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        rig.cli("run", "w", "quick", "--wait", "30s")
        sets = Path("/proc/sysvipc/sem").read_text().splitlines()[1:]
        need(len(sets) == 1, f"the shims have {len(sets)} sets of semaphores")
        turns = int(sets[0].split()[1])

        def free():
            return libc.semctl(turns, 0, GETVAL)

        count = free()
        need(count >= 2, f"there are {count} turns")
        rig.cli("submit", "w", "long")
        until(up.exists, "the long job starts")
        until(lambda: free() == count, "a job that runs on gives up its turn")

        # As if frozen shims held them all.
        need(libc.semctl(turns, 0, SETVAL, 0) == 0, "cannot take the turns")
        took = rig.timed("run", "w", "quick", "--wait", "30s")
        need(took >= 2, f"with no turn free, a job took {took:.1f} s")
        need(free() == 0, "a job gave back a turn that it never had")


main(globals())
