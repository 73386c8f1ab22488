"""The only mirror goes back to a snapshot of its disk and memory, and the worker's machine is then lost.
CONTROL=1 leaves the mirror as it is."""

from sites import *


def case_a_recovered_worker_runs_no_key_again():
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
        rig.cli("run", "w", *FC1, user="laptop", ok=False)
        started_once(rig)


main(globals())
