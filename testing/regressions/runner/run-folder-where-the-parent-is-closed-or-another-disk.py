"""A worker runs with the mounts of the systemd unit, on a container's only volume, and under a parent that is read-only."""

from sites import *

TASKS = shell_task("large", "head -c 300000 /dev/urandom > big; md5sum < big", more="max_output = 1000")


def check(rig, mounts, run_folder):
    """A job outlives its worker's process, and output past a limit is kept."""
    folder = rig.folders["w"]
    wrapper = ["unshare", "--mount", "sh", "-ec", f'{mounts}; exec "$@"', "sh"]
    stop(rig)
    start_under(rig, "w", folder, *wrapper)
    rig.cli("submit", "w", "reagent", "tag=a", "seconds=4", "bytes=500000", "--key", "FC1")
    until(lambda: rig.starts()["a"], "the start")
    need(list(run_folder.glob("work/*/*/out")), f"the job does not run in {run_folder}")
    rig.kill("w")
    start_under(rig, "w", folder, *wrapper)
    rig.cli("fetch", "w/FC1", "--out", "got", "--wait", "30s")
    need(rig.intact("a", "got"), "the result is not whole")

    job = rig.job("run", "w", "large", "--wait", "30s")
    need(job["state"] == "failed", f"{job}")
    rig.cli("worker", "kept", "--dir", folder, job["job"], "--out", "kept")
    kept = subprocess.check_output(["md5sum", next(rig.dir.glob("kept/*/undeliverable/out/big"))], text=True)
    need(kept[:32] == job["stdout"][:32], "what was kept is not whole")


def case_the_mounts_of_the_systemd_unit():
    with Rig() as rig:
        (top := rig.dir / "workers").mkdir()
        (real := rig.dir / "real").mkdir()
        rig.add_worker("w", rig.add_user(), under=top, tasks=TASKS)
        rig.cli("run", "w", "spend", "tag=warm")
        mounts = f"""mount --bind {top} {real}; mount -t tmpfs tmpfs {top}
for name in w w.jobs; do mkdir {top}/$name; mount --bind {real}/$name {top}/$name; done
umount {real}; mount -o remount,ro {top}"""
        check(rig, mounts, top / "w.jobs")


def case_the_workers_folder_is_the_only_volume():
    with Rig() as rig:
        (folder := rig.dir / "w").mkdir()
        subprocess.run(["mount", "--bind", folder, folder], check=True)
        rig.mounts.append(folder)
        rig.add_worker("w", rig.add_user(), tasks=TASKS)
        rig.cli("run", "w", "spend", "tag=warm")
        check(rig, "true", folder / "jobs")
        need(not (rig.dir / "w.jobs").exists(), "it made a folder outside its volume")


def case_the_parent_is_read_only():
    with Rig() as rig:
        (top := rig.dir / "srv").mkdir()
        rig.add_worker("w", rig.add_user(), under=top, tasks=TASKS)
        rig.cli("run", "w", "spend", "tag=warm")
        rig.cli("worker", "stop", "--wait", "--dir", top / "w")
        shutil.rmtree(top / "w.jobs")
        mounts = f"mount --bind {top} {top}; mount --bind {top}/w {top}/w; mount -o remount,bind,ro {top}"
        check(rig, mounts, top / "w/jobs")


main(globals())
