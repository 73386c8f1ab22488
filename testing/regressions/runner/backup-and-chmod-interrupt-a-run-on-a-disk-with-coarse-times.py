"""A task writes tile after tile and makes all read-only at the end. It never sets a time. One backup only reads.
The disk keeps whole seconds (ext4 with small inodes). The control takes no backup."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
WRITER = """import itertools, os, sys, time
for n in itertools.count():
    if os.path.exists(sys.argv[1] + "/go"):
        break
    with open(f"tile{n}", "wb", 0) as tile:
        for _ in range(20):
            tile.write(b"ACGT")
            time.sleep(0.02)
"""


def case_backups_do_not_harm_a_run():
    with Rig() as rig:
        (rig.lab / "w.py").write_text(WRITER)
        script = f"touch {rig.lab}/began; /usr/bin/python3 {rig.lab}/w.py {rig.lab}; chmod a-w tile*"
        (disk := rig.dir / "disk").mkdir()
        make = "truncate -s 500M disk.img && mkfs.ext4 -q -I 128 disk.img && mount -o loop disk.img disk"
        subprocess.run(make, shell=True, cwd=rig.dir, check=True, capture_output=True)
        rig.mounts.append(disk)
        rig.add_worker(
            "w", rig.add_user(), under=disk, tasks=shell_task("seq", script, more="require_key = true")
        )
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "began").exists, "the start")
        time.sleep(2.1 - time.time() % 1)
        if not CONTROL:
            subprocess.run(
                ["tar", "-cf", rig.dir / "backup.tar", rig.folders["w"], f"{rig.folders['w']}.jobs"],
                capture_output=True,
            )
        time.sleep(3)
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/FC1", "--wait", "30s")
        need(job["state"] == "succeeded", f"{job['state']}: {job.get('note')}")


main(globals())
