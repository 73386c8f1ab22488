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


def case_another_worker_of_the_fleet_has_the_key():
    with Rig() as rig:
        rig.add_user(), rig.cli("fleet", "init", "core")
        add_fleet_worker(rig, "w"), add_fleet_worker(rig, "other")
        rig.addresses["w"] = rig.cli("worker", "address", "--dir", rig.dir / "w").stdout.strip()
        second_machine(rig)
        rig.folders["w"] = rig.dir / "w"
        rig.cli("run", "other", "reagent", "tag=run", "--key", "FC0" if CONTROL else "FC1")
        second_machine(rig, "third")
        for home in ("laptop", "third"):
            rig.cli("run", "w", "spend", "tag=warm", user=home)
        stop(rig)
        job = rig.job("submit", "w", "spend", "tag=analysis", "--key", "FC1", "--leave", user="laptop")
        cancel = rig.job("cancel", "w/FC1", "--leave", user="third")
        need(cancel["rc"] == 14 and cancel["cancel_left"], f"set-up: {cancel}")
        start(rig)
        job = rig.job("wait", job["job"], "--wait", "40s", user="laptop")
        need(job["state"] == "cancelled" and not rig.starts()["analysis"], f"the job is {job['state']}")


main(globals())
