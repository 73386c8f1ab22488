"""A new worker waits for one that is off, as the guide says. The only node's disk is then lost. Every worker is started, and
every pause is ended. CONTROL=1 leaves the loss out."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def end_pauses(rig):
    for name in ("seq", "old", "seq2"):
        at = ("--dir", rig.dir / name)
        for pause in rig.job("worker", "status", *at).get("pauses", []):
            rig.cli("worker", "resume", *at, pause["id"], ok=False)


def case_reagents_run_once_every_worker_has():
    with Rig() as rig:
        fleet(rig)
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm")
        # A workstation from before the fleet joins while it is off.
        rig.add_worker("old", rig.cli("address").stdout.strip())
        rig.cli("run", "old", "spend", "tag=warm")
        rig.kill("old"), rig.cli("remove", "old"), enrol(rig, "old", "old")
        add_fleet_worker(rig, "seq2")
        rig.cli("run", "seq2", "spend", "tag=warm")
        time.sleep(3)
        CONTROL or empty_node(rig, 0)
        time.sleep(10)
        rig.cli("fleet", "status", ok=False)
        rig.start_worker("old")
        for worker in ("seq", "seq2"):
            rig.cli("submit", worker, "reagent", f"tag=on-{worker}", "--key", f"on-{worker}", "--wait", "30s")
            until(
                lambda it=worker: end_pauses(rig) or rig.starts()[f"on-{it}"], f"the reagent on {worker}", 40
            )


main(globals())
