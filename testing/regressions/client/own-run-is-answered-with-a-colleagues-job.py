"""Cy has read a job that Bob shared, and then runs the same task under the same key. CONTROL=1: Cy has not read it."""

from steps import *

WHO = shell_task("who", "echo $SEALRUN_USER; head -c 8 /dev/urandom | md5sum")


def after_reading(*work):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=WHO)
        rig.add_colleague("bob")
        rig.add_colleague("cy")
        bobs = rig.job("run", "w", *work, "--reader", "cy", user="bob")
        if not os.environ.get("CONTROL"):
            rig.cli("status", bobs["job"], user="cy")
        return bobs, rig.job("run", "w", *work, user="cy")


def case_each_user_has_keys_of_their_own():
    bobs, job = after_reading("who", "--key", "A1")
    need(job["job"] != bobs["job"], f"nothing ran for Cy, who got exit {job['rc']} and {job['stdout']!r}")


def case_a_colleagues_reagent_is_a_conflict():
    _, job = after_reading("reagent", "tag=a", "--key", "FC1")
    need(job["rc"] == 16, f"exit {job['rc']}, {job['state']}, held_by {job['held_by']}")


main(globals())
