"""Alice owns a worker that has joined a fleet, of which she is an ordinary member. She changes her key while it is off, and its
disk dies. CONTROL=1 makes her an administrator first."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_home_that_changed_its_key_can_recover():
    with Rig(3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=FC1", "bytes=500000", "--key", "FC1")
        rig.add_user("it")
        admin = lambda *args: rig.cli("fleet", *args, user="it").stdout.strip()
        admin("init", "core")
        rig.cli(
            "worker", "init", "--dir", rig.dir / "hub", "--fleet", admin("enrol", "hub"), user="workstation"
        )
        rig.start_worker("hub")
        rig.cli(
            "worker", "init", "--dir", rig.folders["w"], "--fleet", admin("enrol", "w"), user="workstation"
        )
        rig.cli("join", admin("invite", "alice"))
        CONTROL and admin("admin", "alice")
        admin("status", "--wait", "20s")
        stop(rig)
        rig.cli("rotate-key")
        lose_the_workers_disk(rig)
        rig.cli("fetch", "w/FC1", "--out", "got", "--wait", "30s")


main(globals())
