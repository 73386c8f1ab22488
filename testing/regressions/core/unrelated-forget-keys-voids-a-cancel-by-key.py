"""A job is left for a worker that is away, and cancelled by key from another machine. The owner then has an *unrelated* key forgotten.
CONTROL=1 forgets nothing."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(is_stopped):
    with Rig() as rig:
        line = Line(rig)
        rig.add_worker("w", rig.add_user(), urls=line.urls)
        second_machine(rig)
        rig.job("run", "w", "reagent", "tag=other", "exit=1", "--key", "OTHER")
        rig.cli("run", "w", "spend", "tag=warm", user="laptop")
        stop(rig)
        line.is_cut = not is_stopped
        is_stopped or rig.start_worker("w")
        job = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        cancel = rig.job("cancel", "w/FC1", "--leave", user="laptop")
        need(cancel["cancel_left"], f"set-up: {cancel}")
        time.sleep(2)
        if not CONTROL:
            rig.spawn("forget", "worker", "forget-keys", "--dir", rig.folders["w"], "owner", "OTHER")
            time.sleep(1)
        line.is_cut = False
        is_stopped and rig.start_worker("w")
        job = rig.job("wait", job["job"], "--wait", "20s")
        said = rig.job("wait", cancel["job"], "--wait", "3s", user="laptop")
        need(
            not rig.starts()["FC1"],
            f"the reagent ran: {job['state']}; its cancel is {said['state']}: {said['note']}",
        )
        return job["state"]


def case_the_worker_is_stopped():
    return attempt(True)


def case_the_worker_is_cut_off():
    return attempt(False)


def case_an_offline_cancel_stops_a_left_job():
    """The laptop's cancel is saved in an outage, and goes out after the unrelated key was forgotten, but before the job."""
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        rig.job("run", "w", "reagent", "tag=other", "exit=1", "--key", "OTHER")
        rig.cli("run", "w", "spend", "tag=warm", user="laptop")
        rig.kill("relay0")
        job = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "1s")
        rig.job("cancel", "w/FC1", "--wait", "1s", user="laptop")
        rig.start_relay(0)
        rig.cli("run", "w", "spend", "tag=back")
        CONTROL or rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "OTHER")
        rig.cli("run", "w", "spend", "tag=carrier", user="laptop")
        job = rig.job("wait", job["job"], "--wait", "10s")
        need(not rig.starts()["FC1"], f"the reagent ran: {job['state']}")
        return job["state"]


main(globals())
