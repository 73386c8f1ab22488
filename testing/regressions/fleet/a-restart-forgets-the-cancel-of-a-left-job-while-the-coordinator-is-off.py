"""`cancel --leave` of a left reagent is left too, even if its worker is on and only waits for the fleet's coordinator."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_the_worker_restarts_before_the_coordinator_is_back():
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig)
        at = ("--dir", rig.dir / "seq")
        rig.cli("run", "seq", "reagent", "tag=FC0", "--key", "FC0")
        rig.kill("seq"), rig.kill("hub")
        job = rig.job("submit", "seq", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        need(job["left_until"], f"set-up: {job}")

        if not CONTROL:
            rig.start_worker("seq")
            until(lambda: "leading" in rig.cli("worker", "status", *at, ok=False).stdout, "the worker")
        cancel = rig.cli("cancel", "seq/FC1", "--leave", "--wait", "12s", ok=False)
        need(cancel.returncode == 14, f"set-up: {cancel}")
        rig.cli(
            "worker", "stop", *at
        )  # The laptop is shut, and the workstation is switched off for the night.

        rig.start_worker("hub"), rig.start_worker("seq")

        def has_ended():
            rows = rig.cli("worker", "export", *at, ok=False).stdout.splitlines()
            return any("FC1" in row and ("succeeded" in row or "cancelled" in row) for row in rows)

        until(has_ended, "the job's end")
        need(
            not rig.starts()["FC1"],
            f"the reagent ran, although `cancel --leave` had exited with 14 and said {cancel.stdout + cancel.stderr!r}",
        )


main(globals())
