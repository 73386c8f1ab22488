"""The only mirror goes back to a snapshot of its disk and memory, and the worker's machine is then lost. Only the home
that sent FC1 still knows of it. CONTROL=1 leaves the mirror as it is."""

from aftermath import *


def case_the_first_home_keeps_its_job():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        second_machine(rig)
        with hidden_afterwards(rig, volume, not os.environ.get("CONTROL")):
            rig.cli("run", "w", *FC1)
            rig.kill("w")
        (ram := rig.dir / "ram").mkdir()
        os.environ["SEALRUN_RUNTIME_DIR"] = str(ram)
        lose_the_workers_disk(rig)
        the_home_keeps_its_job(rig)


main(globals())
