"""The only node runs on an empty folder, and then gets its own disk back. Both workers run throughout.
Their owner ends each pause that this brings, so that only the first worker's new upload keeps its key from the second."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def end_pauses(rig):
    for name in ("first", "second"):
        at = ("--dir", rig.dir / name)
        for pause in rig.job("worker", "status", *at)["pauses"]:
            rig.cli("worker", "resume", *at, pause["id"])


def case_workers_upload_their_keys_again_to_a_mirror_that_was_away():
    with Rig(relays=1) as rig:
        rig.add_user()
        rig.cli("fleet", "init", "core")
        for name in ("first", "second"):
            add_fleet_worker(rig, name)
        invite(rig, "bob")
        rig.cli("run", "first", "reagent", "tag=warm", "--key", "warm")
        time.sleep(2)

        folder, volume = rig.dir / "relay0", rig.dir / "volume"
        rig.kill("relay0")
        folder.rename(volume)
        rig.start_relay(0)
        time.sleep(8)
        rig.cli("submit", "first", "reagent", "tag=FC1", "--key", "FC1", "--wait", "40s")
        until(lambda: end_pauses(rig) or rig.starts()["FC1"], "the first run", 40)
        rig.cli("wait", "first/FC1", "--wait", "40s")

        rig.kill("relay0")
        shutil.rmtree(folder)
        CONTROL or volume.rename(folder)
        rig.start_relay(0)
        time.sleep(15)
        end_pauses(rig)
        again = rig.job("run", "second", "reagent", "tag=FC1", "--key", "FC1", "--wait", "40s", user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"the fleet's key ran {rig.starts()['FC1']} times; the second job is {again['state']}",
        )
        need(again["state"] == "conflict", f"the second job is {again['state']}")


main(globals())
