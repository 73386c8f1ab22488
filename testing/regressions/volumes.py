"""Disks that can go back to a snapshot."""

import ctypes

from outside import own_disk
from rig import *


class Volume:
    """A disk of its own, whose snapshot keeps inodes and birth times, as one by LVM or a hypervisor does."""

    def __init__(self, rig, name):
        self.image, self.path = rig.dir / f"{name}.img", rig.dir / f"{name}.volume"
        self.saved = self.image.with_suffix(".snapshot")
        self.path.mkdir()
        subprocess.run(f"truncate -s 4G {self.image} && mkfs.ext4 -q {self.image}", shell=True, check=True)
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)
        rig.mounts.append(self.path)

    def snapshot(self):
        subprocess.run(
            f"sync -f {self.path} && cp --sparse=always {self.image} {self.saved}", shell=True, check=True
        )

    def roll_back(self):
        subprocess.run(
            f"umount --lazy {self.path} && mount -o loop {self.saved} {self.path}", shell=True, check=True
        )


def sh(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def thin_disk(rig):
    """Returns the pool and the disk. Only the disk's free blocks take no room in the pool."""
    pool, disk = rig.small_disk(450, "pool"), rig.dir / "disk"
    disk.mkdir()
    # ext4 behaves like XFS with what was its default up to Linux 5.5. Without it, Linux 7.3 fails the later reads.
    ext4 = "mkfs.ext4 -q -b 4096 -E lazy_itable_init=0", "loop,dioread_lock"
    mkfs, options = ("mkfs.xfs -q", "loop") if shutil.which("mkfs.xfs") else ext4
    sh(f"truncate -s 400M {pool}/image && {mkfs} {pool}/image && fallocate -l 400M {pool}/image")
    sh(f"mount -o {options} {pool}/image {disk} && fstrim {disk}")
    rig.mounts.insert(0, disk)
    return pool, disk


def drop_an_early_write(settings, seconds):
    """The disk drops a job's first write, and another program syncs that file. The job runs on for `seconds`."""
    with Rig() as rig:
        (pool, disk), lab = thin_disk(rig), rig.lab
        step = f"step() {{ touch {lab}/at-$1; until [ -e {lab}/go-$1 ]; do sleep 0.05; done; }}"
        script = f"{step}; step 1; seq 400000 > reads; step 2; sleep {seconds}"
        task = shell_task("sequence", script, more=f'{settings}\nreserve = "20MiB"')
        rig.add_worker("w", rig.add_user(), under=disk, tasks=task)
        rig.cli("submit", "w", "sequence", "--key", "FC1")
        until((lab / "at-1").exists, "the start")
        # So that the fault misses the journal.
        rig.processes["w"].send_signal(signal.SIGSTOP)
        sh(f"sync -f {disk}")
        if not os.environ.get("CONTROL"):
            own_disk.fill_with(pool / "filler")
        (lab / "go-1").touch()
        until((lab / "at-2").exists, "the write")
        with open(next(disk.rglob("reads")), "rb") as file:
            with contextlib.suppress(OSError):
                os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        (pool / "filler").unlink(missing_ok=True)
        rig.processes["w"].send_signal(signal.SIGCONT)
        (lab / "go-2").touch()
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "40s")
        expect_set_up(rig.processes["w"].poll() is None, "the fault reached the journal")
        if job["state"] != "succeeded":
            return need(job["state"] == "interrupted" and not os.environ.get("CONTROL"), f"{job}")
        zeros = (rig.dir / "got/reads").read_bytes().count(0)
        need(not zeros, f"it succeeded, but {zeros} of its bytes are zeros")


def node_on_a_volume(rig, index):
    name, volume = f"relay{index}", Volume(rig, f"relay{index}")
    rig.kill(name)
    shutil.rmtree(rig.dir / name)
    (volume.path / "relay").mkdir(mode=0o700)
    (rig.dir / name).symlink_to(volume.path / "relay")
    rig.start_relay(index)
    time.sleep(3)
    return volume


class Machines(Rig):
    """Each process has a memory of its own, which a reboot blanks."""

    def memory(self, name):
        return self.dir / f"{name}.memory"

    def spawn(self, name, *args, user="alice", env=None):
        self.memory(name).mkdir(mode=0o700, exist_ok=True)
        env = {"SEALRUN_RUNTIME_DIR": str(self.memory(name))} | (env or {})
        return super().spawn(name, *args, user=user, env=env)

    def reboot(self, name):
        need(name not in self.processes, f"set-up: {name} still runs")
        shutil.rmtree(self.memory(name))


def silent_share(path):
    """Calls on it wait until the descriptor is closed."""
    server = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={server},rootmode=40000,user_id=0,group_id=0".encode()
    need(
        ctypes.CDLL(None).mount(b"share", bytes(path), b"fuse", 0, options) == 0, "cannot mount a FUSE share"
    )
    return server
