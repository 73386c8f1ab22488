#!/usr/bin/env python3
"""There is no all-clear while the disk of a running node is dead, or has stopped answering."""

from chores import *
from outside import own_disk
from volumes import Volume

TIME_TO_NOTICE = 10


def shell(text):
    subprocess.run(text, shell=True, check=True, capture_output=True)


@contextlib.contextmanager
def first_node_on_a_device():
    """Gives the file behind that device too."""
    rig = RebootRig(relays=3)
    image, disk = Volume(rig, "array").path / "image", rig.dir / "disk"
    shell(f"truncate -s 2G {image} && mkfs.ext4 -q {image} && mkdir {disk} && mount -o loop {image} {disk}")
    rig.mounts.insert(0, disk)
    (disk / "relay").mkdir(mode=0o700)
    (rig.dir / "relay0").symlink_to(disk / "relay")
    with rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        yield rig, image, disk


def stays_clear(rig, meanwhile=lambda: time.sleep(0.2)):
    end = time.monotonic() + TIME_TO_NOTICE
    while status(rig, 2)["all_clear"]:
        if time.monotonic() > end:
            return True
        meanwhile()
    return False


def case_a_disk_dies_at_night():
    with first_node_on_a_device() as (rig, image, disk):
        at = ("--dir", rig.folders["w"])
        rig.cli("worker", "pause", *at)
        rig.cli("submit", "w", "reagent", "tag=queued", "--key", "queued")
        rig.off("w")
        rig.cli("submit", "w", "reagent", "tag=left", "--key", "left", "--leave")
        until(lambda: is_all_clear(rig), "the first all-clear")
        time.sleep(6)  # The node saves its counts of traffic.
        shell(f"sync -f {disk}")
        if not CONTROL:
            shell(f"truncate -s 0 {image} && losetup -c /dev/{own_disk.loop_device(disk)}")
        if not stays_clear(rig):
            return "the all-clear was withdrawn"

        replace_disk(rig, 1)
        rig.start_worker("w")
        if not CONTROL:
            until(lambda: rig.processes["relay0"].poll() is not None, "the first write to the dead disk")
            rig.kill("relay0"), (rig.dir / "relay0").unlink(), rig.start_relay(0)
        until(lambda: leads(rig, "w"), "the worker")
        rig.cli("worker", "resume", *at, ok=False)
        ends = {key: rig.job("wait", f"w/{key}", "--wait", "10s").get("state") for key in ("queued", "left")}
        need(
            set(ends.values()) == {"succeeded"},
            f"one disk died, the host took another on an all-clear {TIME_TO_NOTICE} s later, and the reagents are {ends}",
        )


def case_a_disk_hangs_under_load():
    if CONTROL:
        return "no disk hangs"
    with first_node_on_a_device() as (rig, image, _):
        until(lambda: is_all_clear(rig), "the first all-clear")
        with own_disk.frozen(image.parent):
            is_clear = stays_clear(rig, lambda: rig.cli("run", "w", "spend", f"tag={time.monotonic_ns()}"))
            mirrors = rig.job("worker", "status", "--dir", rig.folders["w"])["journal"]["mirrors"]
        need(
            not is_clear,
            f"the all-clear stands, although a node has synced nothing for {TIME_TO_NOTICE} s. "
            f"The worker's mirrors are {[(it['state'], it['lag']) for it in mirrors]}",
        )


main(globals())
