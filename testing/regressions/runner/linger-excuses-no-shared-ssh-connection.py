"""A task with `linger` and no `outputs` leaves the master of a shared SSH connection. A real one needs a server, so a
shell takes its name and title. The control lists its `outputs`."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(title, state):
    with Rig() as rig:
        shutil.copy(shutil.which("bash"), rig.lab / "ssh")
        script = f'mkfifo $TMPDIR/in; (exec -a "{title}" {rig.lab}/ssh -c read <>$TMPDIR/in &); sleep 1; echo x >result'
        more = 'linger = "1s"\n' + 'outputs = ["result"]' * (CONTROL and state == "succeeded")
        rig.add_worker("w", rig.add_user(), tasks=shell_task("upload", script, more=more))
        job = rig.job("run", "w", "upload")
        need(job["state"] == state and "stopped: ssh" in job["note"], f"{job['state']}: {job['note']}")


def case_a_master_fails_nothing():
    check("ssh: /tmp/socket [mux]", "succeeded")


def case_a_client_may_still_bring_a_result():
    check("ssh", "failed")


main(globals())
