"""A result does not fit on its worker's disk twice. Halfway through its upload to the only node, the worker's folder and the node's are
restored, and the run folder is not. With CONTROL=1 the disk has room for both."""

from sites import *

BYTES = 96 << 20


def case_the_run_folder_still_has_the_output():
    with Rig() as rig:
        disk, line, lab = rig.small_disk(400), Line(rig), rig.lab
        (lab / "true").write_bytes(true := os.urandom(BYTES))
        script = (
            f"echo FC1 >> {rig.counter}; until [ -e {lab}/go ]; do sleep 0.02; done; cat {lab}/true > reads"
        )
        task = shell_task("seq", script, more=f"require_key = true\nreserve = {BYTES}")
        rig.add_worker("w", rig.add_user(), urls=line.urls, under=disk, tasks=task)
        rig.cli("run", "w", "spend", "tag=warm")
        size = shutil.disk_usage(disk).used + BYTES + ((300 if os.environ.get("CONTROL") else 74) << 20)
        subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the start")
        folders = {"w": rig.folders["w"], "relay0": rig.dir / "relay0"}
        copy_live("rsync", "-aS", *folders.values(), lab / "backup")
        line.bytes_per_s = 4 << 20
        (lab / "go").touch()
        until(lambda: line.sent["up"] > BYTES // 2, "half of the upload", 120)
        for name in folders:
            rig.kill(name)
        for name, folder in folders.items():
            subprocess.run(["rsync", "-aS", "--delete", f"{lab}/backup/{name}/", folder], check=True)
        line.bytes_per_s = 0
        rig.start_relay(0), start(rig), end_pauses(rig, rig.folders["w"])
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "120s")
        got = rig.dir / "got/reads"
        need(got.exists() and got.read_bytes() == true, f"the output is lost: {job.get('note')}")
        return job["state"]


main(globals())
