"""A reagent waits because two of three mirrors are at their --result-quota, and the host replaces one of those disks. The empty
mirror shows room that its refill needs. CONTROL=1 pauses the worker first."""

from steps import *


def case_every_result_gets_its_copies(age=0):
    with Rig(3, relay_flags=["--result-quota", "20MiB"]) as rig:
        flags, rig.node_flags = rig.node_flags, []
        rig.kill("relay2"), rig.start_relay(2)
        rig.node_flags = flags
        rig.add_worker("w", rig.add_user())
        status = lambda: rig.job("worker", "status", "--dir", rig.folders["w"])
        for n in range(30):
            rig.cli("submit", "w", "reagent", f"tag=k{n}", "bytes=2000000", "--key", f"k{n}x")
            state = lambda n=n: rig.job("status", f"w/k{n}x")["state"]
            is_held = lambda state=state: (
                state() == "accepted" and "is free and not promised" in str(status()["waiting_for"])
            )
            until(
                lambda state=state, is_held=is_held: state() == "succeeded" or is_held(),
                "a result or a lack of room",
            )
            if state() != "succeeded":
                break
        need(not rig.starts()[f"k{n}"], "set-up: the last reagent should wait for room")
        time.sleep(age)
        if os.environ.get("CONTROL") == "1":
            rig.cli("worker", "pause", "--dir", rig.folders["w"])
        mirrors = lambda: {it["address"] for it in status()["journal"]["mirrors"] if it["role"] == "member"}
        is_whole = lambda said: not said["short_of_copies"] and not said["storing"]
        for index in (0, 1):
            before = mirrors()
            empty_node(rig, index)
            until(lambda before=before: len(now := mirrors()) == 3 and now != before, "the new mirror", 90)
            time.sleep(3)
            until(lambda: is_whole(status()), "a second copy of each result", 20)


def case_spare_copies_leave_room_for_the_repairs():
    """A result is due a spare copy once nobody has collected it for 10 s."""
    case_every_result_gets_its_copies(age=12)


main(globals())
