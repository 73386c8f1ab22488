"""A request for a worker that is off expires, and is left again. Once the worker is back, its first ID is cancelled."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_cancel_covers_the_homes_other_requests_for_that_key_and_work():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("worker", "pause", "--dir", rig.folders["w"])  # It stands for a queue.
        stop(rig)
        command = ["submit", "w", "reagent", "tag=S1", "--key", "K"]
        first = rig.job(*command, "--ttl", "1h" if CONTROL else "2s", "--wait", "1s")["job"]
        time.sleep(2)
        need(rig.job(*command, "--leave")["rc"] == 0, "it was not left")
        start(rig)
        until(lambda: rig.job("status", "w/K").get("state") == "accepted", "the receipt")
        rig.job("status", first)
        done = rig.cli("cancel", first, "--wait", "10s", ok=False)
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        time.sleep(3)
        need(
            not rig.starts(), f"the reagent was used after exit {done.returncode} and {done.stderr.strip()!r}"
        )


main(globals())
