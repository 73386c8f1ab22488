"""A second `fleet revoke` of one person does nothing, and reports that every worker has confirmed it."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_fleet_revoke_ends_a_local_grant_every_time():
    with Rig(relays=3) as rig:
        fleet(rig)
        bob = rig.add_user("bob")
        invite(rig, "bob")
        if not CONTROL:
            rig.cli("fleet", "revoke", "bob", "--wait", "20s")
        # The workstation's own administrator lets him in, as to collect his results.
        rig.cli("worker", "allow", "--dir", rig.dir / "seq", "bob", bob, "--task", "reagent")
        rig.cli(
            "run", "seq", "reagent", "tag=guest", "bytes=300000", "--key", "FC1", "--wait", "20s", user="bob"
        )
        said = rig.cli("fleet", "revoke", "bob", "--wait", "20s", "--json", ok=False)
        if said.returncode:
            return "the command did not claim to have worked"
        rig.cli("run", "seq", "reagent", "tag=revoked", "--key", "FC2", "--wait", "10s", user="bob", ok=False)
        has_read = reads(rig, "bob", "seq/FC1", "guest")
        need(
            not rig.starts()["revoked"] and not has_read,
            f"`fleet revoke bob --wait` exited 0 with {said.stderr.strip()!r} and unconfirmed={json.loads(said.stdout)['unconfirmed']}; "
            f"bob then started {rig.starts()['revoked']} reagent run, and read a result: {has_read}",
        )


if __name__ == "__main__":
    main(globals())
