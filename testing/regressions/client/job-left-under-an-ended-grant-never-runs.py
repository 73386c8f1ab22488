"""Bob's access is ended and given again, and he leaves a job under the card that he saved before. The control fetches the new card."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_job_that_is_confirmed_as_left_runs():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        rig.cli("run", "w", "spend", "tag=warm", user="bob")
        rig.cli("worker", "revoke", "--dir", rig.folders["w"], "bob")
        address = rig.cli("address", user="bob").stdout.strip()
        rig.cli("worker", "allow", "--dir", rig.folders["w"], "bob", address)
        if CONTROL:
            rig.cli("tasks", "w", user="bob")
        time.sleep(2)
        stop(rig)
        left = rig.job(
            "submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", "--wait", "20s", user="bob"
        )
        if left["rc"] and not CONTROL:
            return "it was not said to be left"
        start(rig)
        until(lambda: rig.starts()["FC1"], "the start of a job that was left with exit 0", 25)


main(globals())
