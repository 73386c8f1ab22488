"""Bob is revoked and allowed again, and leaves a job while the worker is off. CONTROL=1 has him reach the worker first."""

from steps import *


def case_a_user_who_has_a_grant_leaves_a_job():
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
        need(job["state"] == "succeeded", f"the job is {job['state']}: {job['note']}")


main(globals())
