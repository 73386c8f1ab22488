"""The institute is at its `--storage`. From her second machine, Alice cancels a queued reagent by its key."""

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


def case_a_cancel_by_key_stops_a_queued_job():
    with Rig() as rig:
        set_up(rig)
        rig.cli("submit", "w", "reagent", "tag=long", "seconds=20", "--key", "long")
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1")
        quota(rig, "2MiB")
        cancel = rig.job("cancel", "w/FC1", "--leave", "--wait", "15s", user="laptop")
        quota(rig, "2GiB")
        rig.job("wait", "w/FC1", "--wait", "40s")
        need(
            not rig.starts()["FC1"],
            f"the worker was up and answering, but the cancel stayed {cancel['state']} ({cancel['waiting']}), was not left, and the reagent ran",
        )


main(globals())
