"""A home sees a job while it runs, and next asks after the worker has dropped it, 9 days later."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


@contextlib.contextmanager
def seen_running(watcher, *request):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), env=fake_clock(rig))
        second_machine(rig)
        rig.add_colleague("bob")
        job = rig.job("submit", "w", *request, "tag=S1", "seconds=3")["job"]
        until(lambda: rig.job("status", job, user=watcher)["state"] == "running", "the start")
        rig.cli("fetch", job, "--out", "out", user="laptop" if watcher == "alice" else "alice")
        time.sleep(1)
        pass_days(rig, 2 if CONTROL else 9)
        yield rig, job


def is_over(said):
    need(
        said["state"] not in ("accepted", "running"), f"exit {said['rc']}, {said['state']}: {said['waiting']}"
    )


def case_a_colleagues_wait_ends():
    with seen_running("bob", "reagent", "--key", "K", "--reader", "bob") as (rig, _):
        is_over(rig.job("wait", "w/K", "--wait", "10s", user="bob"))


def case_a_second_machine_can_cancel_it_and_rotate_its_key():
    with seen_running("laptop", "spend") as (rig, job):
        rig.cli("cancel", job, "--wait", "10s", user="laptop", ok=False)
        rig.cli("rotate-key", user="laptop")


main(globals())
