#!/usr/bin/env python3
"""Bob queues a reagent from his desktop. The worker goes off, and he cancels it from his laptop, which last spoke to the worker before his
grant was renewed, or before the worker began a new epoch."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def story(change):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        second_machine(rig, of="bob")
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0", user="laptop")
        if not CONTROL:
            change(rig)
        rig.cli("submit", "w", "reagent", "tag=long", "seconds=held", "--key", "long", user="bob")
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        stop(rig)
        need(not rig.starts()["FC1"], "set-up: it started too soon")
        rig.let_end("long")
        cancel = rig.job("cancel", "w/FC1", "--leave", user="laptop")
        need(cancel["rc"] == 14 and cancel["cancel_left"], f"set-up: {cancel}")
        start(rig)
        job = rig.job("wait", "w/FC1", "--wait", "30s", user="bob")
        need(
            job["state"] == "cancelled" and not rig.starts()["FC1"],
            f"the cancel was left before the worker came back, but the reagent ran and {job['state']}",
        )


def case_after_a_grant_was_given_again():
    def change(rig):
        rig.cli("worker", "revoke", "--dir", rig.folders["w"], "bob")
        rig.cli(
            "worker", "allow", "--dir", rig.folders["w"], "bob", rig.cli("address", user="bob").stdout.strip()
        )

    story(change)


def case_after_a_new_epoch():
    def change(rig):
        stop(rig), empty_node(rig, 0), start(rig)

    story(change)


main(globals())
