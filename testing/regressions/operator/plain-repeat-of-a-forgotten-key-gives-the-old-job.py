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
        second = rig.job(*command, user="laptop" if CONTROL else "alice")
        need(
            rig.starts()["FC1"] == 2,
            f"nothing ran: the repeat exited with {second['rc']}, and gave the old job: {second['job'] == first['job']}",
        )


main(globals())
