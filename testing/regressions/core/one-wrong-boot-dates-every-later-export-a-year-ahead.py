"""`worker export` and `jobs --worker` date jobs truly once every clock is right, although the worker once booted with a slow one."""

from datetime import datetime

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def rows(done):
    said = [json.loads(line) for line in done.stdout.splitlines()]
    return {row["key"]: row for row in (said[0] if isinstance(said[0], list) else said)}


def is_today(text):
    return abs(datetime.fromisoformat(text).timestamp() - time.time()) < 3600


def case_a_flat_battery():
    with Rig(relays=3) as rig:
        env, set_clock = wall_clock(rig, "+0")
        rig.add_worker("w", rig.add_user(), env=env)
        rig.cli("run", "w", "reagent", "tag=before", "--key", "before")
        stop(rig)
        set_clock("+0" if CONTROL else "-365d")
        rig.start_worker("w", env)
        rig.cli("run", "w", "spend", "tag=up")
        set_clock("+0")  # The time service has answered.
        rig.cli("run", "w", "reagent", "tag=after", "--key", "after")

        second_machine(rig)
        after = rows(rig.cli("worker", "export", "--dir", rig.folders["w"], "--json"))["after"]
        before = rows(rig.cli("jobs", "--worker", "w", "--all", "--json", user="laptop"))["before"]
        need(
            all(map(is_today, [after["accepted_at"], after["ended_at"], before["ended_at"]])),
            f"both jobs ran today under a right clock. The export says that one was accepted at {after['accepted_at']} "
            f"and started at {after['started_at']}, and `jobs` that the other ended at {before['ended_at']}",
        )


main(globals())
