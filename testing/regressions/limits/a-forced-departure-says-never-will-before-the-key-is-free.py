"""A cancelled reagent's worker is forced out of its fleet while the coordinator is off, and is then switched off.
CONTROL=1 leaves the coordinator on."""

from sites import *

CONTROL = os.environ.get("CONTROL")


def case_a_key_that_is_said_to_be_free_runs_elsewhere():
    with Rig() as rig:
        two_instruments(rig), add_local_user(rig, "carl")
        rig.cli("worker", "pause", "--dir", "seq")
        job = rig.job("submit", "seq", *FC1, user="carl")["job"]
        CONTROL or rig.kill("hub")
        rig.job("cancel", job, "--wait", "60s" if CONTROL else "3s", user="carl")
        until(lambda: not rig.job("worker", "status", "--dir", "seq")["queued"], "the cancel")
        leave_the_fleet(rig, "--force")
        said = rig.job("wait", job, "--wait", "30s", user="carl")
        rig.kill("seq")
        CONTROL or rig.start_worker("hub")
        if said.get("started") is False and said.get("key_scope") == "worker":
            state = rig.job("run", "seq2", *FC1[:-1], "90s", user="bob")["state"]
            need(state == "succeeded", f"it was said that it never will, but another worker gives {state}")


main(globals())
