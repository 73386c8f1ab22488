"""One key goes to two workers that share no fleet, from a home that knows only the second. Nobody sees both requests, so
both run. Neither worker runs it again, and a home that knows both is refused. CONTROL=1 uses one home."""

from sites import *


def case_no_worker_runs_it_again():
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice), rig.add_worker("v", alice)
        second_machine(rig), rig.cli("remove", "w", user="laptop")
        rig.cli("add", "v", rig.addresses["v"], user="laptop")
        first = rig.job("run", "w", *FC1)["job"]
        if os.environ.get("CONTROL"):
            rig.cli("run", "v", *FC1, ok=False), started_once(rig)
            return
        second = rig.job("run", "v", *FC1, user="laptop")["job"]
        starts = rig.starts()["FC1"]
        for worker, job in ("w", first), ("v", second):
            second_machine(rig, home := f"only-{worker}"), rig.cli("remove", "w", user=home)
            rig.cli("add", worker, rig.addresses[worker], user=home)
            need(rig.job("run", worker, *FC1, user=home)["job"] == job, f"{worker} made a new job")
        need(rig.starts()["FC1"] == starts, "a repeat ran")

        fc2 = ("reagent", "tag=FC2", "--key", "FC2")
        rig.cli("run", "w", *fc2)
        rig.cli("add", "w", rig.addresses["w"], user="laptop")
        said = rig.job("run", "v", *fc2, user="laptop")
        need("other_worker" in str(said), f"a home that knows both gets {said}")
        need(rig.starts()["FC2"] == 1, "FC2 ran twice")


main(globals())
