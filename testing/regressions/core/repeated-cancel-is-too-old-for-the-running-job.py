"""A job is submitted, and cancelled by key from a laptop, during an outage. An *unrelated* key is then forgotten, and the job starts.
The user sees that, and gives the cancel again. CONTROL=1 forgets nothing."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_cancel_that_is_given_now_stops_the_running_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        rig.job("run", "w", "reagent", "tag=other", "exit=1", "--key", "OTHER")
        rig.cli("run", "w", "spend", "tag=warm", user="laptop")
        rig.kill("relay0")
        job = rig.job("submit", "w", "reagent", "tag=FC1", "seconds=20", "--key", "FC1", "--wait", "1s")
        rig.job("cancel", "w/FC1", "--wait", "1s", user="laptop")
        rig.start_relay(0)
        rig.cli("run", "w", "spend", "tag=back")
        CONTROL or rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "OTHER")
        rig.job("wait", job["job"], "--wait", "2s")
        until(lambda: rig.starts()["FC1"], "the job's start")
        said = [rig.job("cancel", "w/FC1", "--wait", "8s", user="laptop") for _ in range(2)]
        need(
            said[0]["state"] == "cancelled",
            f"the cancel exits with {said[0]['rc']}: {said[0]['note']}; one more gives {said[1]['state']}",
        )


main(globals())
