#!/usr/bin/env python3
"""Runs cases.sh under the shipped units, in an emulated machine with Debian's kernel and systemd.

It needs root on x86-64, the packages qemu-system-x86, debootstrap and e2fsprogs, and a release build or
SEALRUN_BIN. The first run downloads the machine's packages, and keeps its image. The machine has no network,
and nothing of this one is changed.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
LIMIT_S = 1200
PACKAGES = "systemd,systemd-sysv,dbus,udev,linux-image-cloud-amd64,openssh-client,procps,jq"
UNIT = """[Unit]
After=basic.target dbus.service
SuccessAction=poweroff
FailureAction=poweroff

[Service]
ExecStartPre=mount -o ro /dev/vdb /mnt
ExecStart=bash /mnt/cases.sh
StandardOutput=tty
TTYPath=/dev/ttyS0
OOMPolicy=continue
"""


def make_disk(folder: Path, image: Path, size: str) -> None:
    subprocess.run(["mkfs.ext4", "-q", "-d", folder, image, size], check=True, stdout=subprocess.DEVNULL)


def build(machine: Path, suite: str) -> None:
    machine.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=machine.parent) as scratch:
        root, made = Path(scratch, "root"), Path(scratch, "made")
        # Its mounts must not outlive it.
        debootstrap = ["unshare", "--mount", "debootstrap", "--variant=minbase", f"--include={PACKAGES}"]
        done = subprocess.run([*debootstrap, suite, root], capture_output=True, text=True)
        if done.returncode:
            sys.exit(f"debootstrap failed: {done.stdout[-2000:]}{done.stderr}")
        (root / "etc/systemd/system/cases.service").write_text(UNIT)
        made.mkdir()
        for name in "vmlinuz", "initrd.img":
            next(root.glob(f"boot/{name}-*")).rename(made / name)
        for unused in "var/cache/apt", "var/lib/apt", "usr/share/doc", "usr/share/locale", "usr/share/man":
            shutil.rmtree(root / unused, ignore_errors=True)
        make_disk(root, made / "root.img", "2G")
        made.rename(machine)


def boot(machine: Path, program: Path, cases: list[str]) -> list[str]:
    """Returns the lines of the machine's console."""
    with tempfile.TemporaryDirectory() as scratch:
        files, disk = Path(scratch, "files"), Path(scratch, "files.img")
        shutil.copytree(ROOT / "deploy", files)
        shutil.copy(HERE / "cases.sh", files)
        shutil.copy(program, files / "sealrun")
        (files / "chosen").write_text(" ".join(cases))
        make_disk(files, disk, "2G")
        words = "root=/dev/vda rw console=ttyS0 quiet loglevel=1 panic=-1 systemd.show_status=no"
        words += " systemd.unit=cases.service"
        qemu = ["timeout", str(LIMIT_S), "qemu-system-x86_64", "-accel", "tcg", "-smp", "2", "-m", "768"]
        qemu += ["-nodefaults", "-nic", "none", "-display", "none", "-serial", "stdio", "-no-reboot"]
        qemu += ["-kernel", f"{machine}/vmlinuz", "-initrd", f"{machine}/initrd.img", "-append", words]
        for image in machine / "root.img", disk:
            qemu += ["-drive", f"file={image},format=raw,if=virtio,snapshot=on"]
        lines = []
        with subprocess.Popen(qemu, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, errors="replace") as it:
            for line in it.stdout or []:
                print(line, end="", flush=True)
                lines.append(line.strip())
        return lines


def main() -> int:
    target = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target"))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suite", default="bookworm", help="Debian's release, whose glibc must do")
    parser.add_argument("--images", type=Path, default=target / "machines", help="where images are kept")
    parser.add_argument("--build-only", action="store_true", help="make the image, and stop")
    parser.add_argument("cases", nargs="*", help="run only these")
    args = parser.parse_args()

    machine = args.images / args.suite
    if not machine.exists():
        build(machine, args.suite)
    if args.build_only:
        return 0
    lines = boot(machine, Path(os.environ.get("SEALRUN_BIN", target / "release/sealrun")), args.cases)
    # The machine says the second as it shuts down.
    ends = ["all cases hold", "the shutdown waited for the job"]
    missing = [end for end in ends if not any(line.endswith(end) for line in lines)]
    print(f"FAILED: the machine never said {missing}" if missing else "passed")
    return bool(missing)


if __name__ == "__main__":
    sys.exit(main())
