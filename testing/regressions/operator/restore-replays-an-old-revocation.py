"""A backup is taken while a revocation is unconfirmed. The user is allowed again, and the backup is restored."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_confirmed_grant_outlasts_a_restore():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        rig.cli("run", "w", "spend", "tag=warm")
        folder = rig.folders["w"]
        back_up = lambda: copy_live("cp", "-aT", folder, rig.dir / "backup")
        if CONTROL:
            back_up()
        for index in range(3):
            rig.kill(f"relay{index}")
        revoke = rig.spawn("revoke", "worker", "revoke", "--dir", folder, "bob")
        time.sleep(1)
        if not CONTROL:
            back_up()
        for index in range(3):
            rig.start_relay(index)
        revoke.wait()
        rig.cli("worker", "allow", "--dir", folder, "bob", rig.add_user("bob"))
        rig.cli("worker", "pause", "--dir", folder)
        rig.cli("submit", "w", "reagent", "tag=queued", "--key", "FC1", user="bob")
        stop(rig)
        time.sleep(1)
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        start(rig)
        rig.cli("worker", "resume", "--dir", folder)
        time.sleep(4)
        is_user = "bob" in rig.cli("worker", "users", "--dir", folder).stdout
        need(
            is_user and rig.starts()["queued"],
            f"bob has a grant: {is_user}; his accepted job ran {rig.starts()['queued']} times",
        )


main(globals())
