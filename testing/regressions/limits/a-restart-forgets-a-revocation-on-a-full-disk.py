"""A worker that waits for its mirrors, on a full disk, is told to revoke Bob, and is then restarted. CONTROL=1 leaves room."""

from outside import own_disk
from steps import *


def case_a_revoked_users_reagent_does_not_start():
    with Rig() as rig:
        disk = rig.small_disk(400)
        at = ("--dir", disk / "w")
        rig.add_worker("w", rig.add_user(), under=disk)
        rig.add_colleague("bob")
        rig.cli("worker", "pause", *at)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        stop(rig), rig.kill("relay0")
        rig.start_worker("w")
        until(lambda: rig.cli("worker", "status", *at, ok=False).stdout, "the worker")
        if not os.environ.get("CONTROL"):
            own_disk.fill_with(disk / "fill")
        said = rig.cli("worker", "revoke", *at, "bob", ok=False).stderr
        need("not confirmed" in said, f"set-up: {said}")
        rig.kill("w")
        (disk / "fill").unlink(missing_ok=True)
        rig.start_relay(0), start(rig)
        rig.cli("worker", "resume", *at)
        # Users take turns, so Bob has had his by the end of Alice's second.
        for key in "A", "B":
            rig.cli("run", "w", "reagent", f"tag={key}", "--key", key)
        need(not rig.starts()["FC1"], "Bob's reagent ran after his revocation")


main(globals())
