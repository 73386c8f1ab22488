"""ext4 turns read-only after an error, during a run. The worker goes to a sound disk. Needs root.

CONTROL=1 leaves the error out.
"""

from outside import own_disk
from steps import *


def fail_during_a_run(rig):
    (disk := rig.dir / "disk").mkdir(), (rig.dir / "new").mkdir()
    make = "truncate -s 200M image && mkfs.ext4 -q image && mount -o loop,errors=remount-ro image disk"
    subprocess.run(make, shell=True, cwd=rig.dir, check=True)
    rig.mounts.append(disk)
    script = f"echo A > reads; echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done"
    rig.add_worker(
        "w", rig.add_user(), under=disk, tasks=shell_task("seq", script, more="require_key = true")
    )
    rig.cli("run", "w", "spend", "tag=warm")
    rig.cli("submit", "w", "seq", "--key", "FC1")
    until(lambda: rig.starts()["FC1"], "the run")
    if os.environ.get("CONTROL") != "1":
        Path(f"/sys/fs/ext4/{own_disk.loop_device(disk)}/trigger_fs_error").write_text("a test")
    rig.kill("w")
    (rig.lab / "go").touch()


def case_the_worker_is_recovered():
    with Rig() as rig:
        fail_during_a_run(rig)
        command = rig.spawn("recover", "worker", "recover", "--dir", "new/w", "w")
        until(lambda: command.poll() is not None, "`worker recover`", 22)


def case_the_worker_is_copied():
    with Rig() as rig:
        fail_during_a_run(rig)
        subprocess.run("cp -a disk/w new", shell=True, cwd=rig.dir, check=True)
        rig.folders["w"] = rig.dir / "new/w"
        start(rig)
        job = rig.job("cancel", "w/FC1", "--wait", "22s")
        need(job["rc"] != 14, f"its task has exited, but FC1 is {job['state']}, waiting for {job['waiting']}")


def case_its_jobs_are_killed():
    with Rig() as rig:
        fail_during_a_run(rig)
        rig.cli("worker", "stop", "--kill", "--dir", "disk/w")


main(globals())
