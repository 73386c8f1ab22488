"""`rsync -au` runs while a `rotate-key` is unfinished, and later brings `identity.next` back. The key is
then stolen. With CONTROL=1 the home is synchronised only before and after that first rotation."""

from steps import *
from synchronised import CONTROL, rsync


def synchronise(rig):
    rsync(rig.dir / "alice", rig.dir / "laptop"), rsync(rig.dir / "laptop", rig.dir / "alice")


def rotate_and_be_robbed(rig):
    rig.add_worker("w", rig.add_user(urls=Line(rig, rtt_s=0.3).urls))
    os.utime(rig.dir / "alice/identity", (time.time() - 60,) * 2)
    synchronise(rig)
    rig.spawn("rotation", "rotate-key")
    until((rig.dir / "alice/identity.next").exists, "the rotation to begin")
    rig.kill("rotation")
    expect_set_up((rig.dir / "alice/identity.next").exists(), "the rotation was not cut short")
    if not CONTROL:
        synchronise(rig)
    rig.cli("rotate-key"), synchronise(rig), second_machine(rig, "thief")


def need_no_run(rig, tag):
    rig.cli("run", "w", "spend", f"tag={tag}", "--wait", "15s", user="thief", ok=False)
    need(not rig.starts()[tag], "the stolen key ran a job after `rotate-key` had succeeded")


def case_a_rotation_ends_the_stolen_key():
    with Rig() as rig:
        rotate_and_be_robbed(rig)
        rig.cli("rotate-key")
        need_no_run(rig, "theft")


def case_a_later_rotation_does_not_bring_it_back():
    with Rig() as rig:
        rotate_and_be_robbed(rig)
        rig.cli("rotate-key"), rig.cli("rotate-key")
        need_no_run(rig, "before")
        synchronise(rig), rig.cli("rotate-key")
        need_no_run(rig, "after")


main(globals())
