"""An invitation that was used in time counts as expired, once a node that missed it is back and another is down."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_invitation_that_was_used_in_time_stays_used():
    with Rig(relays=3) as rig:
        fleet(rig)
        rig.cli("fleet", "status", "--wait", "20s")
        invitation, made = rig.cli("fleet", "invite", "bob", "--ttl", "10s").stdout.strip(), time.monotonic()
        if not CONTROL:
            rig.kill("relay2")
        rig.cli("join", invitation, user="bob")
        rig.cli("worker", "pause", "--dir", rig.dir / "seq")
        rig.cli("submit", "seq", "reagent", "tag=S1", "--key", "FC1", "--wait", "20s", user="bob")
        time.sleep(max(0, made + 11 - time.monotonic()))
        if not CONTROL:
            rig.start_relay(2)
        time.sleep(12)
        # Never more than one node is down.
        rig.kill("relay0")
        state = {it["name"]: it["state"] for it in rig.job("fleet", "people")["people"]}["bob"]
        # What an administrator does about an expired invitation. For a person who has joined, it is refused.
        again = rig.cli("fleet", "invite", "bob", ok=False)
        rig.cli("fleet", "status", "--wait", "20s")
        rig.cli("worker", "resume", "--dir", rig.dir / "seq")
        time.sleep(3)
        rows = rig.cli("worker", "export", "--dir", rig.dir / "seq").stdout
        need(
            state == "joined" and again.returncode and rig.starts()["S1"],
            f"bob joined in time, but `fleet people` says {state!r}; `fleet invite bob` without --replace exited {again.returncode}; "
            f"his accepted job started {rig.starts()['S1']} times, cancelled: {'cancelled' in rows}",
        )


if __name__ == "__main__":
    main(globals())
