"""Bob is revoked and allowed again, and leaves a job while the worker is off. It names his ended grant, as a request
that was withheld would, so it is refused. Its key stays free. CONTROL=1 has him reach the worker first."""

from sites import *


def case_the_refusal_is_true_and_a_repeat_runs():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        rig.cli("run", "w", "spend", "tag=warm", user="bob")
        rig.cli("worker", "revoke", "--dir", "w", "bob")
        rig.cli("worker", "allow", "--dir", "w", "bob", rig.add_user("bob"))
        if os.environ.get("CONTROL"):
            rig.cli("tasks", "w", user="bob")
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", user="bob", ok=False)
        start(rig)
        job = rig.job("wait", "w/FC1", "--wait", "60s", user="bob")
        if not os.environ.get("CONTROL"):
            need((job["state"], job["started"]) == ("refused", False), f"the job is {job}")
            need(not rig.starts()["FC1"], "the refused job ran")
        rig.cli("run", "w", *FC1, user="bob")
        started_once(rig)


main(globals())
