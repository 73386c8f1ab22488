"""A task is edited at a restart, and one queued job no longer fits it."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_job_that_fits_runs_beside_one_that_does_not():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        folder = rig.folders["w"]
        rig.cli("worker", "pause", "--dir", folder)
        rig.cli("submit", "w", "spend", "tag=old", "seconds=1" if CONTROL else "seconds=0.1")
        stop(rig)
        config = folder / "worker.toml"
        config.write_text(config.read_text().replace('"string", default = "0"', '"int", default = 0'))
        start(rig)
        rig.cli("worker", "resume", "--dir", folder)
        job = rig.job("run", "w", "spend", "tag=new", "--wait", "20s", user="bob")
        need(
            rig.starts()["new"] == 1,
            f"bob's new job fits, but is {job['state']}, waiting for {job['waiting']}",
        )


main(globals())
