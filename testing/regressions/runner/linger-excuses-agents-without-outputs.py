"""A task with `linger` and no `outputs` leaves an ssh-agent. Needs ssh-agent. The control lists its `outputs`."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_agent_that_is_left_fails_nothing():
    need(shutil.which("ssh-agent"), "install openssh-client")
    with Rig() as rig:
        script = f"eval $(ssh-agent -t 600 -a {rig.lab}/agent); sleep 1; echo x > result"
        more = 'linger = "1s"\n' + 'outputs = ["result"]' * CONTROL
        rig.add_worker("w", rig.add_user(), tasks=shell_task("upload", script, more=more))
        job = rig.job("run", "w", "upload")
        need(job["state"] == "succeeded" and "ssh-agent" in job["note"], f"{job['state']}: {job['note']}")


main(globals())
