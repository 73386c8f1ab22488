"""A colleague ran the reagent FC1. Ada leaves her own analysis under that key, and cancels it from her laptop."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_left_cancel_stops_a_left_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("ada")
        second_machine(rig, of="ada")
        rig.cli("run", "w", "reagent", "tag=run", "--key", "FC0" if CONTROL else "FC1")
        for home in ("ada", "laptop"):
            rig.cli("run", "w", "spend", "tag=warm", user=home)
        stop(rig)
        rig.cli("submit", "w", "spend", "tag=analysis", "--key", "FC1", "--leave", user="ada")
        cancel = rig.job("cancel", "w/FC1", "--leave", user="laptop")
        need(cancel["rc"] == 14 and cancel["cancel_left"], f"set-up: {cancel}")
        start(rig)
        time.sleep(5)
        need(not rig.starts()["analysis"], "the cancel was left before the worker came back, and the job ran")


main(globals())
