"""A second home added a worker before that had reagents, and did not ask it. CONTROL=1 has the home look at it again."""

from sites import *


def two_workers(rig):
    """The laptop knows `v`, which has reagents, and `w`, which has none yet."""
    owner = rig.add_user()
    rig.add_worker("v", owner)
    at = "--dir", rig.dir / "w"
    init = rig.cli("worker", "init", *at, *rig.relay_flags(None), "--owner", owner)
    rig.folders["w"], rig.addresses["w"] = at[1], init.stdout.strip()
    rig.start_worker("w"), rig.cli("add", "w", rig.addresses["w"])
    second_machine(rig), rig.cli("add", "v", rig.addresses["v"], user="laptop")


def spend_on_w(rig):
    with open(rig.dir / "w/worker.toml", "a") as config:
        config.write(rig.counted_tasks())
    rig.cli("worker", "reload", "--dir", rig.dir / "w")
    rig.cli("run", "w", *FC1)
    if os.environ.get("CONTROL"):
        rig.cli("workers", user="laptop")


def is_stopped(rig):
    done = rig.cli("run", "v", *FC1, user="laptop", ok=False)
    started_once(rig)
    need("worker w" in done.stderr, f"it exited {done.returncode}: {done.stderr}")


def case_the_worker_is_on():
    with Rig() as rig:
        two_workers(rig), spend_on_w(rig), is_stopped(rig)
        rig.cli("run", "v", "reagent", "tag=FC2", "--key", "FC2", user="laptop")


def case_the_worker_is_off():
    with Rig() as rig:
        two_workers(rig), spend_on_w(rig), rig.kill("w"), is_stopped(rig)


def case_it_is_off_and_never_had_reagents():
    with Rig() as rig:
        two_workers(rig), rig.kill("w")
        rig.cli("run", "v", *FC1, user="laptop")
        started_once(rig)


main(globals())
