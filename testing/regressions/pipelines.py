"""Two workers whose steps feed each other, one of them on a disk of 200 MiB."""

from steps import *
from volumes import Machines

MIB = 1 << 20


@contextlib.contextmanager
def lab():
    with Machines(relays=1) as rig:
        disk = rig.dir / "disk"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk], check=True)
        rig.mounts.append(disk)
        command = lambda script, *args: json.dumps(["sh", "-ec", script, "sh", *args])
        tasks = f"""
[tasks.make]
command = {command("head -c $1 /dev/urandom > x", "{bytes}")}
params.bytes = {{ type = "int" }}
[tasks.take]
command = {command(f"until [ -e {rig.dir}/go ]; do sleep 0.1; done; cksum < $1", "{data}")}
params.data = {{ type = "file" }}
slots = 1
"""
        alice = rig.add_user()
        rig.add_worker("w", alice, tasks=tasks, under=disk)
        rig.add_worker("v", alice, tasks=tasks)
        (rig.dir / "go").touch()
        make(rig, "w", "tiny", 0)
        take(rig, "warm", "w/tiny")
        rig.cli("wait", "w/warm")
        (rig.dir / "go").unlink()
        yield rig, disk


def make(rig, worker, key, mib):
    rig.cli("submit", worker, "make", f"bytes={mib * MIB + 1}", "--key", key)
    rig.cli("wait", f"{worker}/{key}")


def take(rig, key, source):
    rig.cli("submit", "w", "take", f"data=sealrun://{source}/x", "--key", key)


def drains(rig, disk, *keys):
    (rig.dir / "go").touch()
    for key in keys:
        job = rig.job("wait", f"w/{key}", "--wait", "30s")
        free = shutil.disk_usage(disk).free // MIB
        need(
            job["state"] == "succeeded",
            f"nothing runs, {free} MiB are free, and {key} is {job['state']}: {job.get('waiting')}",
        )
