"""Disks that can go back to a snapshot."""

import ctypes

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
