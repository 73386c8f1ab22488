"""`fleet invite --replace` ends a member's local grant, and gives the new identity nothing there."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_replaced_identity_gets_its_results_and_tasks_on_a_worker_that_joined():
    with Rig(relays=3) as rig:
        rig.add_worker("seq", rig.add_user())
        rig.add_colleague("bob", "seq")
        rig.cli("fleet", "init", "core")
        enrol(rig, "seq")
        # His access to seq is from before the fleet. The control's group has it too.
        add_fleet_worker(rig, "cpu")
        rig.cli("fleet", "allow", "students", *([] if CONTROL else ["--worker", "cpu"]))
        invite(rig, "bob", "--group", "students")
        rig.cli("submit", "seq", "reagent", "tag=S1", "bytes=300000", "--key", "FC1", user="bob")
        until(lambda: rig.job("status", "seq/FC1", user="bob")["state"] == "succeeded", "the outcome")
        invite(rig, "bob", "--replace", home="laptop")
        rig.cli("fleet", "status", "--wait", "20s")
        has_read = reads(rig, "laptop", "seq/FC1", "S1")
        ran = rig.cli("run", "seq", "spend", "tag=S2", "--wait", "10s", user="laptop", ok=False)
        need(
            has_read and ran.returncode == 0,
            f"the new identity got bob's result: {has_read}; a job of his task: {ran.stderr.strip()[-120:]!r}",
        )


if __name__ == "__main__":
    main(globals())
