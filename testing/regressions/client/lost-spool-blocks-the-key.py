"""An upload breaks, and the home's sealed copy of the input is lost, as when a disk is cleaned or a backup leaves it out."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_repeating_the_command_with_the_same_input_completes_the_upload():
    with Rig() as rig:
        line = Line(rig, bytes_per_s=4 << 20)
        rig.add_worker("w", rig.add_user(urls=line.urls), tasks=shell_task("sum", 'md5sum < "$1"', "reads"))
        (rig.dir / "reads").write_bytes(os.urandom(20 << 20))
        command = ["run", "w", "sum", "reads=reads", "--key", "FC1"]
        rig.spawn("first", *command)
        until(lambda: line.sent["up"] > 6 << 20, "part of the upload", 60)
        rig.kill("first")
        if not CONTROL:
            shutil.rmtree(rig.dir / "alice" / "spool")
        job = rig.job(*command, "--wait", "30s")
        need(
            job["state"] == "succeeded",
            f"after 30 s it is {job['state']} ({job['waiting']}), until {job['may_start_until']}",
        )


main(globals())
