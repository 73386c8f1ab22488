"""A sandboxed task zeroes its account's System V segments, as a script that resets a driver's buffers might. The worker
is then restarted. Needs an IPC namespace of its own. CONTROL=1 leaves that task out."""

import ctypes

from steps import *

RESET = """
import ctypes
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_ssize_t
for line in open("/proc/sysvipc/shm").readlines()[1:]:
    _, segment, _, size = line.split()[:4]
    if (start := libc.shmat(int(segment), None, 0)) != -1:
        ctypes.memset(start, 0, int(size))
"""
CLONE_NEWIPC = 0x08000000


def case_the_reagent_runs_once():
    need(ctypes.CDLL(None).unshare(CLONE_NEWIPC) == 0, "cannot make an IPC namespace")
    with Rig() as rig:
        task = f"[tasks.reset]\ncommand = {json.dumps(['python3', str(rig.lab / 'reset.py')])}\n"
        (rig.lab / "reset.py").write_text(RESET)
        rig.add_worker("w", rig.add_user(), tasks=task)
        rig.cli("submit", "w", "reagent", "tag=FC1", "seconds=8", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run")
        if not os.environ.get("CONTROL"):
            rig.cli("run", "w", "reset")
        stop(rig), start(rig)
        job = rig.job("wait", "w/FC1", "--wait", "40s")
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times, and has {job['state']}")


main(globals())
