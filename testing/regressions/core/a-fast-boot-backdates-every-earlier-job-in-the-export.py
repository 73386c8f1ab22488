"""A job that ran under a right clock keeps its dates in `worker export`, whatever the clock does later."""

from calendars import *

CONTROL = bool(os.environ.get("CONTROL"))  # The clock stays right.


def dates(rig):
    rows = json.loads(rig.cli("worker", "export", "--dir", rig.folders["w"], "--json").stdout)
    row = next(row for row in rows if row["key"] == "FC0")
    return [row[name] for name in ("accepted_at", "started_at", "ended_at")]


def keeps_its_dates(rig, mishap):
    rig.add_worker("w", rig.add_user())
    rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0")
    before = dates(rig)
    for days in 0 if CONTROL else 400, 0:
        mishap(days)
        rig.cli("worker", "confirm-time", "--dir", rig.folders["w"])  # It takes the wrong date for good.
        rig.cli("run", "w", "spend", f"tag={time.monotonic_ns()}", "seconds=4")
    after = dates(rig)
    need(
        [it[:4] for it in before] == [it[:4] for it in after],
        f"it was accepted, started and ended at {before}, and now at {after}",
    )


def case_the_clock_is_put_right_at_the_next_boot():
    with WorkersCalendar() as rig:
        keeps_its_dates(rig, lambda days: (stop(rig), rig.set_day(0, days), start(rig)))


main(globals())
