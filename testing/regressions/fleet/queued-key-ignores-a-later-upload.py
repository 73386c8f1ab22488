"""A queued job starts although another worker has since uploaded that it ran the key. It depends on who joined first."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_queued_key_does_not_start_once_its_first_run_is_uploaded():
    with Rig(relays=3) as rig:
        owner = rig.add_user()
        for name in ("ran", "queued"):
            rig.add_worker(name, owner)
        rig.add_colleague("bob", "queued")
        rig.cli("run", "ran", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        rig.cli("worker", "pause", "--dir", rig.folders["queued"])
        rig.cli("submit", "queued", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        rig.cli("fleet", "init", "core")
        for name in ("ran", "queued") if CONTROL else ("queued", "ran"):
            enrol(rig, name, name)
            until(
                lambda: rig.job("fleet", "status", "--wait", "20s")["keys_not_uploaded"] == [], "the upload"
            )
        time.sleep(3)
        rig.cli("worker", "resume", "--dir", rig.folders["queued"])
        end = rig.job("wait", "queued/FC1", "--wait", "20s", user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"with both workers in the fleet and all keys uploaded, FC1 started again, and {end['state']}",
        )


if __name__ == "__main__":
    main(globals())
