"""A worker is moved: its folder is copied to another path, or it is recovered elsewhere. A reagent runs there. That disk and the
only node's are lost, and the owner starts the former folder. With CONTROL=1 the former folder's machine has rebooted meanwhile."""

from reboots import *

CONTROL = os.environ.get("CONTROL") == "1"
FC1 = ("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "15s")


def story(move):
    with RebootRig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        rig.cli("run", "w", "spend", "tag=warm")
        rig.off("w", reboot=CONTROL)
        move(rig)
        rig.spawn("moved", "worker", "run", "--dir", rig.dir / "moved")
        rig.cli(*FC1)

        rig.kill("moved")
        shutil.rmtree(rig.dir / "moved")
        empty_node(rig, 0)
        start(rig)
        again = rig.job(*FC1, user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"FC1 ran {rig.starts()['FC1']} times, and nothing was paused: {again['state']}",
        )
        return again["waiting"]


def case_copied_to_another_disk():
    return story(lambda rig: subprocess.run(["cp", "-a", rig.dir / "w", rig.dir / "moved"], check=True))


def case_recovered_elsewhere():
    return story(lambda rig: rig.cli("worker", "recover", "--dir", rig.dir / "moved", "w"))


main(globals())
