"""The account's home is on a share that starts to answer EIO, as a soft NFS mount does when its server is away. No task uses it.

Needs root and /dev/fuse. CONTROL=1 leaves the share well.
"""

import ctypes
import errno
import struct

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


class Share:
    """A FUSE file system with the folder `lab` and nothing else."""

    def __init__(self, path):
        self.is_down, self.fd = False, os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={self.fd},rootmode=40000,user_id=0,group_id=0,allow_other".encode()
        need(ctypes.CDLL(None).mount(b"share", bytes(path), b"fuse", 0, options) == 0, "cannot mount")
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        attr = lambda node: struct.pack("<6Q10I", node, 0, 0, 0, 0, 0, 0, 0, 0, 0o40755, 2, 0, 0, 0, 4096, 0)
        with contextlib.suppress(OSError):
            while request := os.read(self.fd, 1 << 20):
                _, op, unique, node = struct.unpack_from("<IIQQ", request)
                error, body = 0, b""
                if op in (2, 36, 42):  # FORGET, INTERRUPT and BATCH_FORGET have no answer.
                    continue
                if op == 26:
                    body = struct.pack("<4I2H2I", 7, 31, 0, 0, 0, 0, 4096, 1).ljust(64, b"\0")
                elif self.is_down:
                    error = errno.EIO
                elif op == 1 and request[40:].startswith(b"lab\0"):
                    body = struct.pack("<4Q2I", 2, 0, 0, 0, 0, 0) + attr(2)
                elif op == 3:
                    body = struct.pack("<Q2I", 0, 0, 0) + attr(node)
                else:
                    error = errno.ENOENT if op == 1 else errno.ENOSYS
                os.write(self.fd, struct.pack("<IiQ", 16 + len(body), -error, unique) + body)


def case_a_failing_share_that_no_task_uses_holds_up_no_job():
    with Rig() as rig:
        (homes := rig.dir / "nfs/home").mkdir(parents=True)
        share = Share(homes)
        rig.mounts.append(homes)
        # The account has never used the client, so this folder does not even exist.
        env = {"SEALRUN_HOME": str(homes / "lab/.sealrun")}
        rig.add_worker("w", rig.add_user(), env=env)
        rig.cli("run", "w", "spend", "tag=before")
        share.is_down = not CONTROL
        time.sleep(1.5)
        job = rig.job("run", "w", "spend", "tag=after", "--wait", "25s")
        need(job["state"] == "succeeded", f"after 25 s it is {job['state']}, waiting for {job['waiting']!r}")


def case_a_worker_starts_beside_it():
    with Rig() as rig:
        (homes := rig.dir / "nfs/home").mkdir(parents=True)
        Share(homes).is_down = not CONTROL
        rig.mounts.append(homes)
        rig.add_worker("w", rig.add_user())
        rig.kill("w")
        rig.start_worker("w", {"SEALRUN_HOME": str(homes / "lab/.sealrun")})
        time.sleep(4)
        need(rig.processes["w"].poll() is None, f"it exited: {(rig.dir / 'w.err').read_text()[-200:]!r}")
        rig.cli("run", "w", "spend", "tag=after", "--wait", "20s")


main(globals())
