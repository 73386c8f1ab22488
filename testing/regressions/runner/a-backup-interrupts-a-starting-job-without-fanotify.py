"""A backup puts access times back and renames its archive, in the first half second of a job.

A seccomp filter refuses fanotify to the worker, as Docker's does. CONTROL=1 leaves out `--atime-preserve`.
"""

import ctypes
import platform
import struct

from steps import *

KEEP = "" if os.environ.get("CONTROL") == "1" else "--atime-preserve"
BACKUP = f"tar {KEEP} --exclude='*.jobs' -cf backup.part workers; mv backup.part backup.tar"
FANOTIFY_INIT = {"x86_64": 300, "aarch64": 262}[platform.machine()]


def refuse_fanotify():
    """To this process, and all that it starts."""
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, FANOTIFY_INIT), (0x06, 0, 0, 0x50001), (0x06, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    assert ctypes.CDLL(None).prctl(22, ctypes.c_ulong(2), program) == 0


def case_a_task_without_require_key():
    refuse_fanotify()
    with Rig() as rig:
        (workers := rig.dir / "workers").mkdir()
        rig.add_worker("w", rig.add_user(), under=workers, tasks=shell_task("seq", "echo A > reads; sleep 2"))
        rig.cli("run", "w", "spend", "tag=warm")
        run = rig.spawn("run", "run", "w", "seq", "--key", "FC1", "--wait", "30s")
        while run.poll() is None:
            subprocess.run(BACKUP, shell=True, cwd=rig.dir, stderr=subprocess.DEVNULL)
        job = rig.job("wait", "w/FC1")
        need(job["state"] == "succeeded", f"FC1 is {job['state']}: {job['note']}")


main(globals())
