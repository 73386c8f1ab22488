"""A moved worker has taken over a job that still runs on its old disk. That disk then dies, and the job must still end."""

from outside import own_disk
from steps import *


def case_the_job_is_interrupted():
    with Rig() as rig:
        (disk := rig.dir / "disk").mkdir()
        make = f"truncate -s 1500M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img {disk}"
        subprocess.run(make, shell=True, cwd=rig.dir, check=True)
        rig.mounts.append(disk)
        script = f"echo 1 > reads; touch {rig.lab}/began; until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        rig.add_worker("w", rig.add_user(), under=disk, tasks=shell_task("seq", script))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "began").exists, "the start")
        stop(rig)
        subprocess.run(["cp", "-a", disk / "w", rig.dir / "new"], check=True)
        rig.folders["w"] = rig.dir / "new"
        start(rig)
        expect_set_up(rig.job("wait", "w/FC1", "--wait", "2s")["state"] == "running", "it was not taken over")
        own_disk.shut_down(disk)
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/FC1", "--wait", "60s")
        need(job["state"] == "interrupted", f"60 s after its disk died, the job is {job['state']}")


main(globals())
