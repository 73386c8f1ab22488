"""A run ends while its worker's folder is gone. The owner rebuilds the worker, deletes that folder, and
rebuilds it again. With CONTROL=1 she rebuilds it once."""

from steps import *


def rebuild_twice(place):
    with Rig() as rig:
        wait = f"echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done"
        tasks = shell_task(
            "seq",
            f"{wait}; mkdir lanes; echo 1 > lanes/one; ln -s one lanes/first; head -c 60M /dev/urandom > reads",
            more="require_key = true",
        )
        rig.add_worker("w", rig.add_user(), tasks=tasks, under=rig.dir / "workers")
        folder = rig.folders["w"]
        rig.cli("submit", "w", "seq", "--key", "FC1", "--wait", "30s")
        until(lambda: rig.starts()["FC1"], "the run")
        until(lambda: rig.job("worker", "status", "--dir", folder)["recoverable"], "its backup")
        stop(rig), shutil.rmtree(folder), (rig.lab / "go").touch()
        until(lambda: list(rig.dir.glob("workers/w.jobs/handovers/*.last")), "the run's end")
        if not os.environ.get("CONTROL"):
            rig.cli("worker", "recover", "--dir", rig.dir / place, "w")
            shutil.rmtree(rig.dir / place)
        rig.folders["w"] = rig.dir / place
        rig.cli("worker", "recover", "--dir", rig.folders["w"], "w")
        rig.start_worker("w")
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        need(
            job["state"] == "succeeded",
            f"FC1 is {job['state']}, with the files {job['files']}: {job['note']}",
        )
        need(not (rig.dir / "workers/w.jobs").exists(), "the former run folder still takes room")
        need(not list(rig.dir.glob("*/*.jobs/left/*/out/reads")), "a second copy is kept")


def case_elsewhere():
    rebuild_twice("right/w")


def case_under_another_name():
    rebuild_twice("workers/new")


main(globals())
