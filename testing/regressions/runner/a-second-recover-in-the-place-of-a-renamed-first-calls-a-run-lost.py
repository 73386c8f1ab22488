"""A run ends while its worker's folder is gone. The owner rebuilds the worker, puts that folder aside, and
rebuilds it again under the same name. She deletes nothing. With CONTROL=1 she rebuilds it once."""

from steps import *


def case_the_finished_run_is_delivered():
    with Rig() as rig:
        wait = f"echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done"
        tasks = shell_task("seq", f"{wait}; head -c 60M /dev/urandom > reads", more="require_key = true")
        rig.add_worker("w", rig.add_user(), tasks=tasks, under=rig.dir / "workers")
        folder = rig.folders["w"]
        rig.cli("submit", "w", "seq", "--key", "FC1", "--wait", "30s")
        until(lambda: rig.starts()["FC1"], "the run")
        until(lambda: rig.job("worker", "status", "--dir", folder)["recoverable"], "its backup")
        stop(rig), shutil.rmtree(folder), (rig.lab / "go").touch()
        until(lambda: list(rig.dir.glob("workers/w.jobs/handovers/*.last")), "the run's end")
        if not os.environ.get("CONTROL"):
            rig.cli("worker", "recover", "--dir", rig.dir / "right/w", "w")
            (rig.dir / "right/w").rename(rig.dir / "right/old")
        rig.folders["w"] = rig.dir / "right/w"
        rig.cli("worker", "recover", "--dir", rig.folders["w"], "w")
        rig.start_worker("w")
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        need(
            job["state"] == "succeeded",
            f"FC1 is {job['state']}, with the files {job['files']}: {job['note']}",
        )


main(globals())
