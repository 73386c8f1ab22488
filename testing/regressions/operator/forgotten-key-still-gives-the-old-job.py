"""The owner frees a key, and its user repeats the command."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_repeat_after_forget_keys_runs_a_second_job():
    with Rig(relays=1) as rig:
        rig.add_worker("w", rig.add_user())
        command = ["run", "w", "reagent", "tag=FC1", "--key", "FC1"]
        first = rig.job(*command)
        rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "FC1")
        if CONTROL:
            second_machine(rig)
        else:
            # The saved job is the last guard if a worker has lost its ledger, so it takes a word to lift.
            said = rig.cli(*command).stderr
            need(rig.starts()["FC1"] == 1, "the home that has the first job ran it again unasked")
            need(
                "earlier job" in said and "--again" in said, f"the repeat did not say how to run it: {said!r}"
            )
            command.append("--again")
        second = rig.job(*command, user="laptop" if CONTROL else "alice")
        is_new = rig.starts()["FC1"] == 2 and second["job"] != first["job"]
        need(is_new, f"nothing ran: the repeat exited with {second['rc']}")
        need(rig.job("status", "w/FC1")["job"] == second["job"], "the key still leads to the first job")


main(globals())
