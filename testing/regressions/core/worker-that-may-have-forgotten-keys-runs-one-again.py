"""Nothing can bring the key back, but the worker knows that nobody vouches for its ledger. It may wait or refuse."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_worker_that_may_have_forgotten_keys_spends_no_reagent():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        rig.add_colleague("bob")
        stop(rig)
        subprocess.run(["cp", "-a", rig.folders["w"], rig.dir / "backup"], check=True)
        start(rig)
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        stop(rig)
        for index in range(3):
            rig.kill(f"relay{index}")
            shutil.rmtree(rig.dir / f"relay{index}")
        if TRIGGER:
            shutil.rmtree(rig.folders["w"])
            subprocess.run(["cp", "-a", rig.dir / "backup", rig.folders["w"]], check=True)
        for index in range(3):
            rig.start_relay(index)
        rig.start_worker("w")
        time.sleep(10)
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "30s", user="bob", ok=False)
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")


main(globals())
