"""A result does not fit on its worker's disk twice, so its file is freed as it goes to the only node. The worker's folder, the
node's or both are then restored. CONTROL=1 restores none."""

from sites import *

BYTES = 96 << 20


def restore(*names):
    with Rig() as rig:
        disk, line, lab = rig.small_disk(400), Line(rig), rig.lab
        (lab / "true").write_bytes(true := os.urandom(BYTES))
        script = (
            f"echo FC1 >> {rig.counter}; until [ -e {lab}/go ]; do sleep 0.02; done; cat {lab}/true > reads"
        )
        task = shell_task("seq", script, more=f"require_key = true\nreserve = {BYTES}")
        rig.add_worker("w", rig.add_user(), urls=line.urls, under=disk, tasks=task)
        rig.cli("run", "w", "spend", "tag=warm")
        size = shutil.disk_usage(disk).used + BYTES + (74 << 20)
        subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the start")
        folders = {"w": rig.folders["w"], "relay0": rig.dir / "relay0"}
        copy_live("rsync", "-aS", *folders.values(), lab / "backup")
        line.bytes_per_s = 4 << 20
        (lab / "go").touch()
        marks = lambda: list(disk.glob("w.jobs/jobs/*/has-holes-*"))
        has_holes = lambda: marks() and (marks()[0].parent / "out/reads").stat().st_blocks * 512 < BYTES
        until(has_holes, "the first hole", 120)
        rig.kill("w"), rig.kill("relay0")
        for name in names * (not os.environ.get("CONTROL")):
            subprocess.run(["rsync", "-aS", "--delete", f"{lab}/backup/{name}/", folders[name]], check=True)
        line.bytes_per_s = 0
        rig.start_relay(0), start(rig), end_pauses(rig, rig.folders["w"])
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "120s")
        rig.job("run", "w", "seq", "--key", "FC1", "--wait", "30s")
        started_once(rig)
        got = rig.dir / "got/reads"
        need(not got.exists() or got.read_bytes() == true, "a file with holes was delivered")
        need(got.exists() == (job["state"] == "succeeded"), f"the job is {job}")
        return job


def case_one_restore_loses_nothing():
    for name in "w", "relay0":
        job = restore(name)
        need(job["state"] == "succeeded", f"after a restore of {name}, the job is {job}")


def case_both_together_name_the_file_and_keep_the_rest():
    job = restore("w", "relay0")
    is_told = job["state"] == "interrupted" and "reads" in job["note"] and "worker kept" in job["note"]
    need(is_told or job["state"] == "succeeded", f"the job is {job}")
    return job["state"]


main(globals())
