"""Two instruments call their consuming task by different names."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_home_stops_a_needed_key_from_going_to_a_second_worker():
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner)
        other = rig.counted_tasks().split("[tasks.reagent]")[1]
        rig.add_worker("v", owner, tasks=f"[tasks.reagent_v2]{other}")
        rig.cli("submit", "w", "reagent", "tag=S1", "seconds=3", "--key", "FC8812")
        job = rig.job("run", "v", "reagent" if CONTROL else "reagent_v2", "tag=S1", "--key", "FC8812")
        rig.cli("wait", "w/FC8812")
        need(
            rig.starts() == {"S1": 1},
            f"the second worker's job {job.get('state')}, and the starts are {dict(rig.starts())}",
        )


main(globals())
