#!/usr/bin/env python3
"""The relay is down, and the worker was started during that outage. Its owner revokes Bob, and later restarts the worker in good order."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_revoked_users_queued_job_never_starts():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        folder = rig.folders["w"]
        rig.add_colleague("bob")
        rig.cli("submit", "w", "reagent", "tag=long", "seconds=held", "--key", "long")
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        rig.kill("relay0")
        if not CONTROL:  # In the control it has run since before the outage.
            stop(rig), rig.start_worker("w")
        time.sleep(2)
        until(lambda: rig.cli("worker", "status", "--dir", folder, ok=False).stdout, "the worker")
        said = rig.cli("worker", "revoke", "--dir", folder, "bob", ok=False).stderr
        need("already obeys a revocation" in said, f"set-up: {said}")
        rig.cli("worker", "stop", "--dir", folder)
        rig.let_end("long")
        rig.start_relay(0)
        start(rig)
        time.sleep(4)
        need(
            not rig.starts()["FC1"],
            'the owner was told "The worker already obeys a revocation", nothing crashed, and Bob\'s queued reagent ran',
        )


main(globals())
