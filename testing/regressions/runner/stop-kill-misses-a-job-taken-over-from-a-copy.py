"""A worker is moved to a copy of its folder and takes over a running job. Its owner then runs `worker stop --kill`."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def is_alive(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"


def case_stop_kill_ends_every_job_that_the_worker_has():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("submit", "w", "reagent", "tag=A", "seconds=25", "--key", "FC1")
        record = Path(f"{rig.counter}.A.pid")
        until(lambda: record.exists() and record.read_text(), "the start")
        pid = int(record.read_text())
        rig.cli("worker", "stop", "--dir", rig.folders["w"])
        rig.kill("w")
        if not CONTROL:
            subprocess.run(["cp", "-a", rig.folders["w"], rig.dir / "moved"], check=True)
            rig.folders["w"] = rig.dir / "moved"
        rig.start_worker("w")
        until(lambda: "adopting" in (rig.dir / "w.err").read_text(), "the adoption")
        time.sleep(2)
        need(is_alive(pid), "the job did not carry on")
        said = rig.cli("worker", "stop", "--kill", "--dir", rig.folders["w"])
        time.sleep(2)
        survived = is_alive(pid)
        rig.kill("w")
        rig.start_worker("w")
        job = rig.job("wait", "w/FC1", "--wait", "40s")
        need(
            not survived and job["state"] == "interrupted",
            f"the command said {(said.stdout + said.stderr).strip()!r}, but the task ran on, and {job['state']}",
        )


main(globals())
