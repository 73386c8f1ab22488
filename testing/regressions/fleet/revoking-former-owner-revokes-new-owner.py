"""`fleet revoke` of a worker's former owner revokes its present owner, who is somebody else."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_revoking_a_former_owner_leaves_the_new_owner_alone():
    with Rig(relays=3) as rig:
        rig.add_user()
        rig.cli("fleet", "init", "core")
        invite(rig, "leaver")
        rig.add_worker("seq", rig.add_user("leaver"))
        enrol(rig, "seq")
        rig.cli("fleet", "status", "--wait", "20s")
        carol = rig.add_user("carol")
        rig.cli("worker", "allow", "--dir", rig.dir / "seq", "owner", carol, "--replace")
        rig.cli("add", "seq", rig.addresses["seq"], user="carol")
        rig.cli("worker", "pause", "--dir", rig.dir / "seq")
        rig.cli("submit", "seq", "reagent", "tag=S1", "--key", "FC1", user="carol")
        if not CONTROL:
            rig.cli("fleet", "revoke", "leaver", "--wait", "20s")
        rig.cli("worker", "resume", "--dir", rig.dir / "seq")
        time.sleep(3)
        is_owner = rig.job("worker", "status", "--dir", rig.dir / "seq")["owner"] == carol
        rows = rig.cli("worker", "export", "--dir", rig.dir / "seq").stdout
        need(
            is_owner and rig.starts()["S1"],
            f"after `fleet revoke leaver`, carol is the owner: {is_owner}; her job was cancelled: {'cancelled' in rows}",
        )


if __name__ == "__main__":
    main(globals())
