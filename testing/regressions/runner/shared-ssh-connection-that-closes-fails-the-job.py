"""The master of a shared SSH connection exits with 255 after `ssh -O exit`, or when `ControlPersist` runs out. A real one
needs a server, so a shell takes its name and title. In the control it exits with 0."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_whole_run_succeeds():
    with Rig() as rig:
        shutil.copy(shutil.which("bash"), rig.lab / "ssh")
        script = f'(exec -a "ssh: /tmp/socket [mux]" {rig.lab}/ssh -c "sleep 2; exit {0 if CONTROL else 255}" &); echo x >result'
        rig.add_worker("w", rig.add_user(), tasks=shell_task("upload", script))
        job = rig.job("run", "w", "upload")
        need(job["state"] == "succeeded", f"{job['state']}: {job['note']}")


main(globals())
