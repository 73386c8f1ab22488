"""A worker with `sandbox = false` can be rebuilt on its machine, which has no Landlock or namespaces."""

import ctypes
import platform
import struct

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # The machine has both.
UNSHARE, LANDLOCK = {"x86_64": 272, "aarch64": 97}[platform.machine()], 444


def be_a_container_on_an_old_kernel():
    """For this process and its children, `unshare` gives EPERM and Landlock ENOSYS."""
    steps = [(0x20, 0, 0, 0)]
    for call, error in ((UNSHARE, 1), (LANDLOCK, 38)):
        steps += [(0x15, 0, 1, call), (0x06, 0, 0, 0x50000 + error)]
    steps += [(0x06, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    need(ctypes.CDLL(None).prctl(22, ctypes.c_ulong(2), program) == 0, "run it as root")


def case_retired_and_rebuilt():
    if not CONTROL:
        be_a_container_on_an_old_kernel()
    with Rig() as rig:
        rig.folders["w"] = rig.dir / "w"
        init = ("worker", "init", "--dir", "w", *rig.relay_flags(None), "--owner", rig.add_user())
        address = rig.cli(*init).stdout.strip()
        settings = rig.dir / "w/worker.toml"
        settings.write_text("sandbox = false\n" + settings.read_text() + rig.counted_tasks())
        start(rig)
        rig.cli("add", "w", address)
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        rig.cli("worker", "retire", "--dir", "w")
        remove_the_workers_folders(rig)

        done = rig.cli("worker", "recover", "--dir", "w", "w", ok=False)
        need(not done.returncode, f"`worker recover` fails: {done.stderr.strip()[-250:]}")
        start(rig)
        rig.cli("run", "w", "reagent", "tag=FC2", "--key", "FC2", "--wait", "30s")


main(globals())
