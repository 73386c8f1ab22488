"""Small disks, and another program that fills them."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


@contextmanager
def small_disk(place: Path, mib: int) -> Iterator[bool]:
    """Mounts a tmpfs, and yields whether that was allowed. Its files are moved to `place` afterwards."""
    place.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", str(place)]
    if subprocess.run(mount, stderr=subprocess.DEVNULL).returncode:
        yield False
        return
    try:
        yield True
    finally:
        copy_folder(place, place.with_suffix(".copy"))
        subprocess.run(["umount", "--lazy", place])
        place.with_suffix(".copy").replace(place)


def copy_folder(source: Path, target: Path) -> None:
    """As a backup tool would, into a folder that may exist. Files that vanish meanwhile are left out."""
    subprocess.run(["cp", "-aT", source, target], stderr=subprocess.DEVNULL)


@contextmanager
def filled(disk: Path, leaving: int) -> Iterator[None]:
    with tempfile.TemporaryFile(dir=disk, buffering=0) as file:
        with suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - leaving)
        with suppress(OSError):
            file.seek(0, os.SEEK_END)
            while shutil.disk_usage(disk).free > leaving:
                file.write(bytes(4096))
        yield
