"""A network share that has stopped answering, and that no task uses, is mounted beside the worker's folder.

Needs root and /dev/fuse. The share is a FUSE mount whose server never answers, which is how a hard NFS mount behaves.
"""

from volumes import *


def case_a_hung_share_that_no_task_uses_holds_up_no_job():
    with Rig() as rig:
        (parent := rig.dir / "srv").mkdir()
        for flags in (["--bind", parent, parent], ["--make-shared", parent]):
            subprocess.run(["mount", *flags], check=True)
        rig.mounts.append(parent)
        # The control mounts the same share one level further down.
        (share := parent / ("mnt/archive" if os.environ.get("CONTROL") else "archive")).mkdir(parents=True)
        rig.add_worker("w", rig.add_user(), under=parent)
        rig.cli("run", "w", "spend", "tag=before")
        server = silent_share(share)
        try:
            time.sleep(1.5)
            job = rig.job("run", "w", "reagent", "tag=cell", "--key", "cell", "--wait", "15s")
            if job["state"] != "succeeded":
                ran, cancel = rig.starts()["cell"], rig.job("cancel", "w/cell", "--wait", "10s")
                need(
                    False,
                    f"after 15 s the job is {job['state']} with started={job['started']} and waiting={job['waiting']}, "
                    f"its program has begun {ran} times, and 10 s after a cancel it is {cancel['state']}",
                )
        finally:
            os.close(server)


main(globals())
