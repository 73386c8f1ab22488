"""A fleet's queued reagent is cancelled while the coordinator is off, and its worker is then switched off.
The worker withholds "it never will" until the claim is free, but its mirrors hand it out. CONTROL=1: it is on, and the nodes only restart."""

from reboots import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_never_will_frees_the_key_for_another_worker():
    with RebootRig(relays=3) as rig:
        rig.add_user()
        found_with_a_hub(rig)
        for name in "ab":
            add_fleet_worker(rig, name)
        for name in "ab":
            rig.cli("run", name, "reagent", f"tag=warm{name}", "--key", f"W{name}", "--wait", "30s")
        rig.cli("worker", "pause", "--dir", rig.dir / "a")
        rig.cli("submit", "a", "reagent", "tag=A", "--key", "FC1")
        CONTROL or rig.off("hub")
        for node in range(3):  # The relay's site loses power, and one node is slow to come back.
            rig.off(f"relay{node}", reboot=not CONTROL)
        rig.start_relay(0)
        rig.start_relay(1)
        rig.job("cancel", "a/FC1", "--wait", "20s")
        export = lambda: rig.cli("worker", "export", "--dir", rig.dir / "a").stdout
        until(lambda: "cancelled" in export(), "the cancel's record")
        rig.off("a")
        rig.start_relay(2)
        CONTROL or rig.start_worker("hub")
        end = time.monotonic() + 25
        while (said := rig.job("status", "a/FC1"))["state"] != "cancelled":
            if time.monotonic() > end:
                return "nobody said that it never will"
            time.sleep(1)
        need((said["started"], said["key_scope"]) == (False, "worker"), f"set-up: {said}")
        job = rig.job("run", "b", "reagent", "tag=B", "--key", "FC1", "--wait", "30s")
        need(
            job["state"] == "succeeded",
            f"a said that it never will, and b says {job['state']}: {job['note']}",
        )


main(globals())
