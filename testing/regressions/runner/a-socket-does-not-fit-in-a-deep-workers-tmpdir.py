"""A job uses Python's `multiprocessing.Manager`, on a worker whose folder has a long path. CONTROL=1 gives it a short one."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_job_succeeds():
    with Rig() as rig, tempfile.TemporaryDirectory() as short:
        (deep := rig.dir / "the-imaging-facility-on-the-second-floor").mkdir()
        (rig.lab / "count.py").write_text("import multiprocessing\nmultiprocessing.Manager().shutdown()\n")
        task = shell_task("count", f"{sys.executable} {rig.lab}/count.py")
        rig.add_worker("w", rig.add_user(), under=Path(short) if CONTROL else deep, tasks=task)
        job = rig.job("run", "w", "count")
        need(job["state"] == "succeeded", f"it is {job['state']}: {job['stderr']!r}")


main(globals())
