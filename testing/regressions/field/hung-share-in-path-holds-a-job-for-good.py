"""A share that has stopped answering comes first in a task's PATH. In the control it comes last."""

from volumes import *


def case_a_job_that_a_hung_share_holds_up_can_be_cancelled():
    with Rig() as rig:
        (share := rig.dir / "mnt/apps").mkdir(parents=True)
        for flags in (["--bind", share.parent, share.parent], ["--make-shared", share.parent]):
            subprocess.run(["mount", *flags], check=True)
        rig.mounts.append(share.parent)
        folders = [f"{share}/bin", "/usr/bin:/bin"]
        path = ":".join(reversed(folders) if os.environ.get("CONTROL") else folders)
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("hello", "echo hello", more=f'env.PATH = "{path}"')
        )
        rig.cli("run", "w", "hello", "--key", "warm")
        server = silent_share(share)
        try:
            time.sleep(1.5)
            job = rig.job("run", "w", "hello", "--key", "K1", "--wait", "15s")
            if job["state"] != "succeeded":
                cancel = rig.job("cancel", "w/K1", "--wait", "25s")
                need(
                    cancel["state"] in ("cancelled", "failed"),
                    f"25 s after a cancel it is {cancel['state']}, with waiting={cancel['waiting']}",
                )
        finally:
            os.close(server)


main(globals())
