"""Faults of disks. After a failed mount a folder lies on the machine's own disk, so each checks first."""

import errno
import fcntl
import os
import struct
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

FS_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


class ForeignDisk(Exception):
    """The folder is not the top of a disk that the test has made."""


def _block_device(descriptor: int) -> Path:
    device = os.fstat(descriptor).st_dev
    return Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")


def _is_whole_tmpfs(descriptor: int) -> bool:
    """A bound part of the machine's own tmpfs has another root, and the whole of it another place too."""
    device = os.fstat(descriptor).st_dev
    mounts = [line.split() for line in Path("/proc/self/mountinfo").read_text().splitlines()]
    mounts = [it for it in mounts if it[2] == f"{os.major(device)}:{os.minor(device)}"]
    return bool(mounts) and all(it[-3] == "tmpfs" and _is_scratch(Path(it[4])) for it in mounts)


def _is_scratch(path: Path, top: Path | None = None) -> bool:
    return (top or Path(tempfile.gettempdir())).resolve() in path.parents


@contextmanager
def opened(disk: Path, top: Path | None = None) -> Iterator[int]:
    """Gives a descriptor of a tmpfs or an image that is mounted at `disk`, and was made under `top`."""
    descriptor = os.open(disk, os.O_RDONLY | os.O_DIRECTORY)
    try:
        image = _block_device(descriptor) / "loop/backing_file"
        is_mounted = os.fstat(descriptor).st_dev != os.stat("..", dir_fd=descriptor).st_dev
        is_own = _is_scratch(Path(image.read_text()), top) if image.exists() else _is_whole_tmpfs(descriptor)
        if not (is_mounted and is_own):
            raise ForeignDisk(f"{disk} is not a disk that this test has mounted")
        yield descriptor
    finally:
        os.close(descriptor)


def shut_down(disk: Path, top: Path | None = None) -> None:
    """As a power cut does: what was not synced is lost, and every later call fails."""
    with opened(disk, top) as descriptor:
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, WITHOUT_FLUSH)


@contextmanager
def frozen(disk: Path) -> Iterator[None]:
    with opened(disk) as descriptor:
        fcntl.ioctl(descriptor, FIFREEZE, 0)
        try:
            yield
        finally:
            fcntl.ioctl(descriptor, FITHAW, 0)


def loop_device(disk: Path) -> str:
    """Its name, such as `loop3`."""
    with opened(disk) as descriptor:
        return _block_device(descriptor).resolve().name


def fill_with(filler: Path) -> None:
    """Lengthens a file at the top of a disk until that is full."""
    with opened(filler.parent) as folder:
        file = os.open(filler.name, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644, dir_fd=folder)
    try:
        while True:
            os.write(file, bytes(128 << 10))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    finally:
        os.close(file)
