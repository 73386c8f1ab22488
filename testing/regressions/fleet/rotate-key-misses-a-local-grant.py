"""`rotate-key` leaves a member's local grant with the old key if it has another name than his fleet's, and says nothing."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_rotate_key_moves_a_local_grant_on_a_fleets_worker():
    with Rig(relays=3) as rig:
        fleet(rig)
        rig.cli("fleet", "status", "--wait", "20s")
        invite(rig, "bob")
        # His fleet's access to this worker ends, and the lab lets him in itself, as a guest.
        rig.cli("fleet", "disallow", "bob", "--wait", "20s")
        rig.cli(
            "worker",
            "allow",
            "--dir",
            rig.dir / "seq",
            "bob" if CONTROL else "bob-guest",
            rig.add_user("bob"),
        )
        rig.cli("submit", "seq", "reagent", "tag=S1", "bytes=300000", "--key", "FC1", user="bob")
        until(lambda: rig.job("status", "seq/FC1", user="bob")["state"] == "succeeded", "the outcome")
        shutil.copytree(rig.dir / "bob", rig.dir / "old-key")
        said = rig.cli("rotate-key", user="bob")
        rig.cli("fleet", "status", "--wait", "20s")
        new_reads, old_reads = reads(rig, "bob", "seq/FC1", "S1"), reads(rig, "old-key", "seq/FC1", "S1")
        rig.cli("run", "seq", "reagent", "tag=old", "--key", "FC2", "--wait", "10s", user="old-key", ok=False)
        need(
            new_reads and not old_reads and not rig.starts()["old"],
            f"`rotate-key` said {said.stderr.strip()!r}. The new key reads his result: {new_reads}; "
            f"the old one: {old_reads}, and it started {rig.starts()['old']} reagent run",
        )


if __name__ == "__main__":
    main(globals())
