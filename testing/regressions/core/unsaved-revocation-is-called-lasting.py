"""A worker that waits for its mirrors, on a full disk, is told to revoke Bob, and is then restarted."""

from outside import own_disk
from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_revocation_is_called_lasting_only_if_it_is():
    with Rig() as rig:
        disk = rig.small_disk(400)
        rig.add_worker("w", rig.add_user(), under=disk)
        rig.add_colleague("bob")
        rig.cli("submit", "w", "reagent", "tag=FC0", "seconds=held", "--key", "FC0")
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        stop(rig), rig.kill("relay0")
        rig.start_worker("w")
        until(lambda: rig.cli("worker", "status", "--dir", disk / "w", ok=False).stdout, "the worker")
        if not CONTROL:
            own_disk.fill_with(disk / "fill")
        said = rig.cli("worker", "revoke", "--dir", disk / "w", "bob", ok=False).stderr
        need("not confirmed" in said, f"set-up: {said}")
        need(not CONTROL or "even after a restart" in said, f"a saved revocation is doubted: {said}")
        (disk / "fill").unlink(missing_ok=True)
        stop(rig), rig.let_end("FC0"), rig.start_relay(0), start(rig)
        time.sleep(5)
        need(
            not (rig.starts()["FC1"] and "even after a restart" in said),
            f"Bob's reagent ran after {said[:140]!r}",
        )


main(globals())
