"""A grant is renewed before it runs out, while the worker is off."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_renewed_user_collects_from_the_mirrors():
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig)
        invite(rig, "bob", "--for", "1h" if CONTROL else "25s")
        ends = time.monotonic() + 25
        rig.cli("submit", "seq", "spend", "tag=a", "bytes=300000", "--key", "A", user="bob")
        time.sleep(14)
        rig.kill("seq")
        rig.cli("fleet", "allow", "bob")
        time.sleep(max(0, ends + 3 - time.monotonic()))
        said = rig.cli("fetch", "seq/A", "--out", "out", "--wait", "12s", user="bob", ok=False)
        need(
            rig.intact("a", "out"),
            f"bob never lost his grant, but fetch exits {said.returncode}: {said.stderr[-200:]!r}",
        )


main(globals())
