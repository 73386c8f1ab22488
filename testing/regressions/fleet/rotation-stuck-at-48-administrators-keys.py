"""An administrator's `rotate-key` in a fleet with 48 administrators' keys stops half-way, for good."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_rotation_that_fails_leaves_a_working_identity():
    with Rig(relays=3) as rig:
        fleet(rig)
        # Four administrators, who each change their key 11 times.
        admins = ["alice", "bob", "carol", "dave"]
        for name in admins[1:]:
            invite(rig, name)
            rig.cli("fleet", "admin", name)
        for name in (admins * 11)[CONTROL:]:
            rig.cli("rotate-key", user=name)
        rig.cli("submit", "seq", "reagent", "tag=S1", "bytes=300000", "--key", "FC1", user="bob")
        tries = [rig.cli("rotate-key", user="bob", ok=False) for _ in range(1 if CONTROL else 2)]
        rig.cli("fleet", "status", "--wait", "20s")
        ran = rig.cli("run", "seq", "spend", "tag=S2", "--wait", "10s", user="bob", ok=False)
        need(
            ran.returncode == 0 and reads(rig, "bob", "seq/FC1", "S1"),
            f"`rotate-key` exited {[it.returncode for it in tries]} with {tries[-1].stderr.strip()!r}, and bob now gets {ran.stderr.strip()[-120:]!r}",
        )


if __name__ == "__main__":
    main(globals())
