"""After `forget-keys`, `cancel WORKER/KEY` in the home that has the first job sends and leaves nothing."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_left_cancel_stops_the_second_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig), second_machine(rig, "third")
        folder = rig.folders["w"]
        rig.cli("run", "w", "spend", "tag=warm")
        rig.job(
            "run", "w", "reagent", "tag=first", "exit=1", "--key", "FC1", user="third" if CONTROL else "alice"
        )
        rig.cli("worker", "forget-keys", "--dir", folder, "owner", "FC1")
        rig.cli("worker", "pause", "--dir", folder)
        rig.cli("submit", "w", "reagent", "tag=second", "--key", "FC1", user="laptop")
        stop(rig)
        cancel = rig.cli("cancel", "w/FC1", "--leave", ok=False)
        start(rig)
        rig.cli("worker", "resume", "--dir", folder)
        time.sleep(4)
        need(
            not rig.starts()["second"],
            f"the queued reagent ran after `cancel` said {cancel.stderr.splitlines()[0]!r}",
        )


def case_a_cancel_frees_a_forgotten_key_for_the_fleet():
    with Rig() as rig:
        fleet(rig), add_fleet_worker(rig, "seq2"), invite(rig, "bob")
        rig.job("run", "seq", "reagent", "tag=first", "exit=1", "--key", "FC1")
        rig.cli("worker", "forget-keys", "--dir", rig.dir / "seq", "admin", "FC1")
        cancel = rig.job("cancel", "seq/FC1", user="bob" if CONTROL else "alice")
        job = rig.job("run", "seq2", "reagent", "tag=second", "--key", "FC1", "--again")
        need(
            job["state"] == "succeeded",
            f"the cancel gave the {cancel['state']} old job, and seq2 says {job['state']}",
        )


main(globals())
