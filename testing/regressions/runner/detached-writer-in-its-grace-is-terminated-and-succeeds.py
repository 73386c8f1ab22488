"""A writer with a handler outlives its launcher, and gets SIGTERM from outside within `stop_grace`. In the control that is over."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_half_a_result_is_no_success():
    with Rig() as rig:
        (rig.lab / "writer").write_text(
            f"trap : EXIT; exec >reads; echo 1; echo $$ >{rig.lab}/pid; read <>$TMPDIR/in; echo 2"
        )
        launch = f"mkfifo $TMPDIR/in; (bash {rig.lab}/writer & sleep 3); touch {rig.lab}/alone"
        script = f"{launch}; until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        more = f'stop_grace = "{"1s" if CONTROL else "10m"}"'
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more=more))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "alone").exists, "the launcher's end")
        time.sleep(5)
        os.kill(int((rig.lab / "pid").read_text()), signal.SIGTERM)
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/FC1", "--wait", "40s")
        need(job["state"] in ("failed", "interrupted"), f"{job['state']}, with 1 of 2 lines")


main(globals())
