"""Two of three nodes go down during a job. It ends, and its user, who can reach the worker, asks for its log."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_the_log_is_shown_while_the_outcome_waits_for_mirrors():
    with Rig(relays=3) as rig:
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task("talk", f"echo begun; until [ -e {rig.lab}/go ]; do sleep 0.1; done"),
        )
        job = rig.cli("submit", "w", "talk").stdout.strip()
        until(lambda: "begun" in rig.cli("logs", job).stdout, "the start")
        for index in range(1 + TRIGGER):
            rig.kill(f"relay{index}")
        until(lambda: "begun" in rig.cli("logs", job, ok=False).stdout, "the running job's log")
        (rig.lab / "go").touch()
        time.sleep(3)
        done = rig.cli("logs", job, ok=False)
        need("begun" in done.stdout, f"`logs` exited {done.returncode}: {done.stderr.strip()[-200:]!r}")


main(globals())
