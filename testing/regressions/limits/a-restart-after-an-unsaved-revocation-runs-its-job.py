"""A worker that waits for its mirrors has a full disk and no spare file left. It is told to revoke Bob, and is then
restarted. CONTROL=1 leaves it its spare files."""

from outside import own_disk
from steps import *


def revoke_unsaved(rig):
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
        # As after eight such commands, or on a file system that copies on write.
        for spare in (disk / "w/unconfirmed").glob("*.spare"):
            spare.unlink()
    own_disk.fill_with(disk / "fill")
    said = rig.cli("worker", "revoke", *at, "bob", ok=False).stderr
    need("not confirmed" in said, f"set-up: {said}")
    return disk / "fill", at


def bob_stays_stopped(rig):
    # Users take turns, so Bob has had his by the end of Alice's second.
    for key in "A", "B":
        rig.cli("run", "w", "reagent", f"tag={key}", "--key", key)
    need(not rig.starts()["FC1"], "Bob's reagent ran after his revocation")


def case_nothing_starts_until_it_is_repeated():
    with Rig() as rig:
        fill, at = revoke_unsaved(rig)
        rig.kill("w"), fill.unlink()
        rig.start_relay(0), start(rig)
        pauses = rig.job("worker", "resume", *at)["pauses"]
        if pauses:
            need("Repeat that command" in pauses[0]["waiting_for"], f"the pause is {pauses}")
            rig.cli("worker", "revoke", *at, "bob")
            rig.cli("worker", "resume", *at, pauses[0]["id"])
        bob_stays_stopped(rig)
        stop(rig), start(rig)
        need(not rig.job("worker", "status", *at).get("pauses"), "the next restart pauses it again")


def case_a_pause_and_its_resume_do_not_end_that_wait():
    with Rig() as rig:
        fill, at = revoke_unsaved(rig)
        rig.kill("w"), fill.unlink()
        rig.start_relay(0), start(rig)
        rig.cli("worker", "pause", *at)
        for pause in rig.job("worker", "resume", *at)["pauses"]:
            need("Repeat that command" in pause["waiting_for"], f"the pause is {pause}")
            rig.cli("worker", "revoke", *at, "bob")
            rig.cli("worker", "resume", *at, pause["id"])
        bob_stays_stopped(rig)


def case_one_that_was_confirmed_later_pauses_nothing():
    with Rig() as rig:
        fill, at = revoke_unsaved(rig)
        fill.unlink(), rig.start_relay(0)
        # Commands are answered in order.
        rig.cli("worker", "resume", *at)
        stop(rig), start(rig)
        need(not rig.job("worker", "status", *at).get("pauses"), "the restart has paused it")
        bob_stays_stopped(rig)


main(globals())
