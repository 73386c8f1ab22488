"""Disks that can go back to a snapshot."""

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
