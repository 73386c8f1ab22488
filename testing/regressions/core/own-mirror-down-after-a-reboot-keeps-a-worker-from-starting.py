"""One of a lab's own mirrors reboots while the worker is off, and another is down when it starts."""

from chores import *


@contextlib.contextmanager
def lab():
    with RebootRig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        own = {start_mirror(rig, index) for index in range(3)}
        at = ("--dir", rig.folders["w"])
        rig.cli("worker", "mirrors", *at, *(f"--use={address}" for address in own))
        mirrors = lambda: rig.job("worker", "status", *at).get("journal", {}).get("mirrors", [])
        until(lambda: {it["address"] for it in mirrors()} == own, "the move", 90)
        rig.cli("run", "w", "reagent", "tag=a", "--key", "a")
        rig.off("w", reboot=True)
        yield rig
        rig.start_worker("w")
        state = rig.job("run", "w", "reagent", "tag=b", "--key", "b", "--wait", "60s").get("state")
        need(state == "succeeded", f"the job is {state}")


def start_mirror(rig, index):
    name, metrics = f"m{index}", f"--metrics=127.0.0.1:{7403 + index}"
    rig.spawn(name, "mirror", "--dir", rig.dir / name, metrics, *rig.relay_flags(None))
    until(lambda: metric(7403 + index, "mirror_workers") is not None, "a mirror")
    return (rig.dir / name / "address").read_text().strip()


def case_it_heals_while_the_others_are_up():
    with lab() as rig:
        rig.off("m0", reboot=not CONTROL), start_mirror(rig, 0)
        until(lambda: metric(7403, "mirror_doubted_workers") == 0, "the end of its doubt", 90)
        rig.kill("m2")


def case_its_owner_vouches_for_it():
    with lab() as rig:
        rig.kill("m2"), rig.off("m0", reboot=not CONTROL), start_mirror(rig, 0)
        need(metric(7403, "mirror_doubted_workers") == (not CONTROL), "it has not noticed the reboot")
        rig.cli("mirror", "vouch", "--dir", rig.dir / "m0")


main(globals())
