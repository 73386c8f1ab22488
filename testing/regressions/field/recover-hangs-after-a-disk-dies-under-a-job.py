"""The worker's disk dies while a job runs: every call on it fails with EIO. The owner recovers onto another disk of the same machine.

Needs root and loop devices. The disk is an ext4 image that is shut down, as the kernel does with one whose device has failed.
"""

from outside import own_disk
from steps import *


def ended(rig, key):
    return rig.job("wait", f"w/{key}", "--wait", "15s")["state"]


def case_a_worker_is_recovered_after_its_disk_died_under_a_job():
    with Rig(relays=3) as rig:
        (disk := rig.dir / "disk").mkdir()
        subprocess.run(
            f"truncate -s 1500M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img {disk}",
            shell=True,
            cwd=rig.dir,
            check=True,
        )
        rig.mounts.append(disk)
        rig.add_worker("w", rig.add_user(), under=disk)
        rig.cli("submit", "w", "reagent", "tag=running", "seconds=4", "bytes=300000", "--key", "running")
        rig.cli("submit", "w", "reagent", "tag=queued", "--key", "queued")
        until(lambda: Path(f"{rig.counter}.running.pid").exists(), "the start")
        time.sleep(1)
        children = Path(f"/proc/{rig.processes['w'].pid}/task").glob("*/children")
        shims = [os.pidfd_open(int(pid)) for listed in children for pid in listed.read_text().split()]

        def end_shims():
            for shim in shims:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(shim, signal.SIGKILL)

        try:
            own_disk.shut_down(disk)
            time.sleep(6)
            rig.kill("w")
            if os.environ.get("CONTROL"):
                end_shims()  # As a reboot would.
            rig.folders["w"] = rig.dir / "recovered"
            recover = rig.spawn("recover", "worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
            with contextlib.suppress(subprocess.TimeoutExpired):
                recover.wait(40)
            code = recover.poll()
            rig.kill("recover")
            rig.start_worker("w")
            first = ended(rig, "running")
            cancelled = rig.job("cancel", "w/running", "--wait", "10s")["state"]
            rig.cli("worker", "resume", "--dir", rig.folders["w"])
            second = ended(rig, "queued")
            need(
                code == 0 and first in ("interrupted", "failed") and second == "succeeded",
                f"recover's exit code after 40 s is {code}; with the worker started anyway, the job whose task has exited is {first}, "
                f"after a cancel {cancelled}, and the instrument's next job is {second}",
            )
        finally:
            end_shims()


main(globals())
