"""A second home added a worker before that had reagents, and does not ask it. CONTROL=1 has the home look at it again."""

from sites import *


def case_the_worker_is_on():
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("v", owner)
        at = "--dir", rig.dir / "w"
        init = rig.cli("worker", "init", *at, *rig.relay_flags(None), "--owner", owner)
        rig.folders["w"], rig.addresses["w"] = at[1], init.stdout.strip()
        rig.start_worker("w"), rig.cli("add", "w", rig.addresses["w"])
        second_machine(rig), rig.cli("add", "v", rig.addresses["v"], user="laptop")
        with open(rig.dir / "w/worker.toml", "a") as config:
            config.write(rig.counted_tasks())
        rig.cli("worker", "reload", *at)
        rig.cli("run", "w", *FC1)
        if os.environ.get("CONTROL"):
            rig.cli("workers", user="laptop")
        rig.job("run", "v", *FC1, user="laptop")
        started_once(rig)


main(globals())
