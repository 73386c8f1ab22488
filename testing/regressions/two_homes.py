"""Steps for a reagent that one home corrects, and another moves to a second worker."""

from steps import *

FC1 = ("reagent", "tag=FC1", "--key", "FC1")
MOVER = "alice" if os.environ.get("CONTROL") else "laptop"


def cancel_a_typo(rig):
    owner = rig.add_user()
    rig.add_worker("w", owner), rig.add_worker("spare", owner), second_machine(rig)
    rig.cli("add", "spare", rig.addresses["spare"], user="laptop")
    rig.cli("worker", "pause", "--dir", rig.folders["w"])
    rig.cli("submit", "w", "reagent", "tag=typo", "--key", "FC1")
    rig.cli("cancel", "w/FC1", ok=False)
    rig.cli("worker", "resume", "--dir", rig.folders["w"])
    said = rig.cli("status", "w/FC1", user="laptop", ok=False).stdout
    need("never will" in said, "set-up: the laptop has not seen the cancel")


def move(rig, wait="60s"):
    return rig.cli("run", "spare", *FC1, "--wait", wait, user=MOVER, ok=False)


def need_one_start(rig):
    need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")
