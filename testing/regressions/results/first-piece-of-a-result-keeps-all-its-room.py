"""A worker sends the start of a large result, and vanishes. Another's result needs the room that was promised to it."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_an_upload_that_has_stopped_gives_way_to_a_result():
    with Rig() as rig:
        small_relay(rig, 400)
        line = worker_behind_a_line(rig)
        rig.add_worker("v", rig.add_user())
        line.bytes_per_s = 500_000
        if TRIGGER:
            rig.cli("submit", "w", "spend", "tag=first", "bytes=220000000")
            until(lambda: list((rig.dir / "relay0").rglob("*.part")), "the first piece")
        rig.kill("w")
        job = rig.cli("submit", "v", "spend", "tag=second", "bytes=200000000").stdout.strip()
        end = time.monotonic() + 60
        while (said := rig.job("status", job))["state"] != "succeeded":
            need(
                time.monotonic() < end,
                f"{line.sent['up'] // 1000} KB from a worker that is gone hold up a result for 60 s: {said['waiting']}",
            )
            time.sleep(1)


main(globals())
