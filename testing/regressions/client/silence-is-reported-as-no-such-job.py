"""A running job is named by its whole ID on a second machine, while its worker's process is down."""

from rig import *
from steps import second_machine

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_silent_worker_is_not_taken_to_lack_the_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        job = rig.cli("submit", "w", "reagent", "tag=S1", "seconds=20", "--key", "FC1").stdout.strip()
        until(lambda: rig.starts()["S1"], "the start")
        rig.kill("w")
        name = "w/FC1" if CONTROL else job
        codes = {
            command: rig.job(command, name, *flags, user="laptop").get("error", {}).get("code")
            for command, *flags in (["status"], ["wait", "--wait", "5s"])
        }
        rig.start_worker("w")
        rig.cli("wait", job)
        need("no_such_job" not in codes.values(), f"the job was running, but the error codes were {codes}")
        return codes


main(globals())
