"""The guard of every disk's fault refuses a folder whose mount has failed, or that shows another's disk."""

from outside import own_disk
from rig import *
from volumes import Volume


def is_refused(folder, top=None):
    try:
        with own_disk.opened(folder, top):
            return False
    except own_disk.ForeignDisk:
        return True


def case_only_its_own_mounts_pass():
    with Rig(relays=0) as rig:
        volume, small = Volume(rig, "volume").path, rig.small_disk(1)
        need(not is_refused(volume) and not is_refused(small), "a disk of its own is refused")
        need(is_refused(volume, top=rig.lab), "another test's image passes")
        for name, source in {"system": "/usr", "memory": "/dev/shm"}.items():
            (bound := small / name).mkdir()
            subprocess.run(["mount", "--bind", "-o", "ro", source, bound], check=True)
            is_safe = is_refused(bound)
            subprocess.run(["umount", bound], check=True)
            need(is_safe, f"{source} passes")
        subprocess.run(["umount", volume], check=True)
        need(is_refused(volume), "the bare folder passes")


main(globals())
