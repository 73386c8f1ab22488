"""A reagent that has run on one worker, and is then sent to another."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))
FC1 = ("reagent", "tag=FC1", "--key", "FC1", "--wait", "60s")


def two_workers(rig):
    owner = rig.add_user()
    rig.add_worker("w", owner), rig.add_worker("spare", owner)


def need_a_refusal(rig, user="alice"):
    need(rig.starts() == {"FC1": 1}, f"set-up: the starts are {dict(rig.starts())}")
    done = rig.cli("run", "spare", *FC1, user=user, ok=False)
    need(
        rig.starts() == {"FC1": 1},
        f"`run spare` exited {done.returncode}, and FC1 started {rig.starts()['FC1']} times",
    )
