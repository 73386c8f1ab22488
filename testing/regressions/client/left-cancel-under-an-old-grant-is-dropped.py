"""A queued reagent is cancelled from the user's second machine, whose saved card names an earlier grant."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def check(new_grant):
    with Rig(3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        second_machine(rig, of="bob")
        new_grant(rig, rig.folders["w"])
        if CONTROL:
            rig.cli("tasks", "w", user="laptop")
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        rig.cli("submit", "w", "reagent", "tag=S1", "--key", "FC1", user="bob")
        time.sleep(2)
        stop(rig)
        cancel = rig.job("cancel", "w/FC1", "--leave", "--wait", "20s", user="laptop")
        if not cancel.get("cancel_left"):
            return "the cancel was not said to be left"
        start(rig)
        time.sleep(3)
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        job = rig.job("wait", "w/FC1", user="bob")
        need(not rig.starts(), f"the cancel was left, and the job {job['state']}")


def case_after_rotate_key():
    def rotate(rig, _):
        rig.cli("rotate-key", user="bob")
        shutil.copy2(rig.dir / "bob/identity", rig.dir / "laptop/identity")  # As it advises.

    return check(rotate)


def case_after_access_was_ended_and_given_again():
    def renew(rig, folder):
        rig.cli("worker", "revoke", "--dir", folder, "bob")
        rig.cli("worker", "allow", "--dir", folder, "bob", rig.cli("address", user="bob").stdout.strip())

    return check(renew)


main(globals())
