"""One of three nodes is down, and the others restart while the host adds a fourth. CONTROL=1 restarts none."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_people_can_be_revoked():
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig), invite(rig, "bob")
        for name in ["relay0"] if CONTROL else ["relay0", "relay2"]:
            rig.kill(name)
        rig.ports.append(7403), rig.urls.append("ws://127.0.0.1:7403")
        rig.start_relay(3)
        until(lambda: b":7403" in (rig.dir / "relay1/roster").read_bytes(), "the new node's entry")
        if not CONTROL:
            rig.kill("relay1"), rig.start_relay(1), rig.start_relay(2)
        revoke = rig.cli("fleet", "revoke", "bob", ok=False)
        need(
            not revoke.returncode, f"with three nodes up, nobody can be revoked: {revoke.stderr.strip()[:90]}"
        )


main(globals())
