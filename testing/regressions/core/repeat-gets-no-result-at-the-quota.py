"""The institute is at its `--storage`. From her second machine, Alice repeats a finished reagent."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def set_up(rig):
    rig.ca_flags = [
        "--token",
        rig.cli("relay", "token", "create", "--dir", rig.dir / "relay0", "oxford").stdout.strip(),
    ]
    rig.add_worker("w", rig.add_user())
    second_machine(rig)
    rig.cli("run", "w", "spend", "tag=large", "bytes=3000000", user="laptop")


def quota(rig, size):
    rig.cli(
        "relay",
        "token",
        "quota",
        "--dir",
        rig.dir / "relay0",
        "oxford",
        "--storage",
        "2GiB" if CONTROL else size,
    )
    time.sleep(12)


def case_a_repeat_gets_the_finished_job():
    with Rig() as rig:
        set_up(rig)
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        quota(rig, "2MiB")
        job = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "15s", user="laptop")
        need(
            job["state"] == "succeeded",
            f"the repeat of a job that has succeeded is {job['state']}: {job['waiting']}",
        )


main(globals())
