"""A task starts ssh-agent and stops it again in the usual way. Needs ssh-agent."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_daemon_that_the_task_itself_stopped_does_not_fail_the_job():
    need(shutil.which("ssh-agent"), "install openssh-client")
    with Rig() as rig:
        # The control leaves the agent for the worker to stop.
        script = f"eval $(ssh-agent -a {rig.lab}/agent); echo x > result; " + (
            "true" if CONTROL else "eval $(ssh-agent -k)"
        )
        rig.add_worker("w", rig.add_user(), tasks=shell_task("upload", script))
        job = rig.job("run", "w", "upload")
        need(
            job["state"] == "succeeded",
            f"{job['state']} with exit code {job.get('exit_code')}: {job.get('note')}",
        )


main(globals())
