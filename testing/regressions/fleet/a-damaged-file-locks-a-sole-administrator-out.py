"""One bit rots in the only administrator's file of the fleet, which has no backup. CONTROL=1 leaves it whole."""

from steps import *


def case_she_can_still_revoke():
    with Rig() as rig:
        fleet_with_a_hub(rig), invite(rig, "bob")
        rig.cli("fleet", "people")
        if not os.environ.get("CONTROL"):
            file = next((rig.dir / "alice/fleets").glob("sr*"))
            damaged = bytearray(file.read_bytes())
            damaged[damaged.index(b"cbob")] ^= 1
            file.write_bytes(damaged)
        rig.cli("repair", ok=False)
        revoked = rig.cli("fleet", "revoke", "bob", ok=False)
        need(revoked.returncode == 0, f"she is locked out: {revoked.stderr}")


main(globals())
