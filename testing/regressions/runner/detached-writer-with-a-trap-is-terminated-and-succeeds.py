"""A detached writer has its result open throughout, and gets SIGTERM from outside. CONTROL=1 leaves out the trigger."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(writer, more):
    with Rig() as rig:
        (rig.lab / "writer").write_text(writer.replace("PID", f"{rig.lab}/pid"))
        script = (
            f"mkfifo $TMPDIR/in; (bash {rig.lab}/writer &); until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        )
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more=more))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "pid").exists, "the writer")
        time.sleep(10)  # Twice the default `stop_grace`.
        os.kill(int((rig.lab / "pid").read_text()), signal.SIGTERM)
        time.sleep(1)
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/FC1", "--wait", "40s")
        need(job["state"] in ("failed", "interrupted"), f"{job['state']}, with 1 of 2 lines")


def case_it_has_an_exit_trap_and_its_task_a_long_grace():
    trap = "" if CONTROL else "trap : EXIT;"
    check(f"{trap} exec >reads; echo 1; echo $$ >PID; read <>$TMPDIR/in; echo 2", 'stop_grace = "10m"')


def case_it_is_the_child_of_a_detached_script():
    """In the control the writer replaces its script."""
    check("exec " * CONTROL + "bash -c 'echo 1; echo $$ >PID; read <>$TMPDIR/in; echo 2' >reads\nexit", "")


main(globals())
