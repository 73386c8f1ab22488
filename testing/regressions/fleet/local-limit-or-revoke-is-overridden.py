"""The word of a workstation's own administrator is lost if it was given before the roster's, or said the same."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_local_limit_or_revocation_overrides_later_grants():
    with Rig(relays=3) as rig:
        fleet(rig)
        rig.cli("fleet", "status", "--wait", "20s")
        people = {name: rig.add_user(name) for name in ("bob", "carol", "dave")}

        def local_word():
            rig.cli("worker", "allow", "--dir", rig.dir / "seq", "bob", people["bob"], "--task", "spend")
            rig.cli("worker", "allow", "--dir", rig.dir / "seq", "carol", people["carol"], "--task", "spend")
            rig.cli("worker", "revoke", "--dir", rig.dir / "seq", "dave")

        # Carol may run `spend` through her group, and Dave's access has run out. Bob is not in the fleet yet.
        rig.cli("fleet", "allow", "students", "--task", "spend")
        invite(rig, "carol", "--group", "students")
        invite(rig, "dave", "--for", "4s")
        time.sleep(5)
        if not CONTROL:
            local_word()
        invite(rig, "bob")
        rig.cli("fleet", "allow", "students", "--wait", "20s")
        rig.cli("fleet", "allow", "dave", "--wait", "20s")
        if CONTROL:
            local_word()
        for name in people:
            rig.cli(
                "run",
                "seq",
                "reagent",
                f"tag={name}",
                "--key",
                f"FC-{name}",
                "--wait",
                "10s",
                user=name,
                ok=False,
            )
        need(
            not rig.starts(),
            f"the workstation had limited bob and carol to `spend` and revoked dave, but these spent a reagent: {sorted(rig.starts())}",
        )


if __name__ == "__main__":
    main(globals())
