"""Bob is revoked. The worker is then restored from an earlier backup with a reboot, and its only mirror is lost.
CONTROL=1 takes the backup after the revocation."""

from sites import *


def case_a_revoked_user_runs_nothing_before_the_owner_has_checked_the_grants():
    with Machines() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        rig.cli("run", "w", "spend", "tag=warm", user="bob")
        folder, backup = rig.folders["w"], rig.dir / "backup"
        revoke = lambda: rig.cli("worker", "revoke", "--dir", folder, "bob")
        if os.environ.get("CONTROL"):
            revoke()
        stop(rig), subprocess.run(["cp", "-a", folder, backup], check=True), start(rig)
        if not os.environ.get("CONTROL"):
            revoke()
        stop(rig), rig.reboot("w"), shutil.rmtree(folder), backup.rename(folder)
        empty_node(rig, 0)
        start(rig)
        rig.cli("run", "w", "spend", "tag=bob", "--wait", "10s", user="bob", ok=False)
        need(not rig.starts()["bob"], "Bob ran a job after he was revoked")
        if not os.environ.get("CONTROL"):
            revoke()
        end_pauses(rig, "w")
        rig.cli("run", "w", "spend", "tag=alice", "--wait", "60s")
        need(not rig.starts()["bob"], "Bob's job ran after the second revocation")


main(globals())
