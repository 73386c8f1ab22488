"""With Landlock alone, a share is mounted after the worker's start, on a folder that was there already.

Needs root. A seccomp filter refuses `unshare` to the worker, as Docker's does. A change of any folder above the worker's
hides the bug, so give it a quiet TMPDIR."""

import ctypes
import platform
import struct

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
UNSHARE = {"x86_64": 272, "aarch64": 97}[platform.machine()]


def forbid_namespaces():
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, UNSHARE), (0x06, 0, 0, 0x50001), (0x06, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    assert (
        ctypes.CDLL(None).prctl(22, ctypes.c_ulong(2), struct.pack("HP", len(steps), ctypes.addressof(code)))
        == 0
    )


def case_a_task_reaches_a_share_that_was_mounted_after_the_workers_start():
    need(os.geteuid() == 0, "run it as root")
    with Rig() as rig:
        share = rig.dir / "data"
        share.mkdir()

        def mount():
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", share], check=True)
            rig.mounts.append(share)
            (share / "reference.fa").write_text("ACGT")

        script = f"echo $SEALRUN_KEY >> {rig.counter}; cat {share}/reference.fa"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("sequence", script, more="require_key = true"))
        rig.cli("worker", "stop", "--dir", rig.folders["w"])
        rig.kill("w")
        if CONTROL:
            mount()
        time.sleep(1)
        command = [BINARY, "worker", "run", "--dir", rig.folders["w"]]
        rig.processes["w"] = subprocess.Popen(
            command,
            env=rig.env("alice"),
            preexec_fn=forbid_namespaces,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        rig.cli("run", "w", "spend", "tag=first", "--wait", "30s")
        time.sleep(2)
        if not CONTROL:
            mount()
        time.sleep(2)
        jobs = [rig.job("run", "w", "sequence", "--key", f"FC{number}") for number in range(4)]
        failed = [job for job in jobs if job.get("stdout") != "ACGT"]
        need(not failed, f"{len(failed)} of 4 reagents were spent on: {failed and failed[0].get('stderr')!r}")


main(globals())
