"""One byte of the log of events is damaged while `serve` runs. The control restarts the server afterwards."""

from approved import *


def case_a_fresh_start_works():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        api = Served(rig)
        for key in "ABCD":
            api.end_of(api.expect(200, "/v1/jobs", row("spend", key, tag=key))["job"])
        api.expect(200, "/v1/events")
        with open(rig.dir / "alice/events/own", "r+b") as log:
            log.seek(30)
            log.write(b"!")
        if CONTROL:
            api.restart()
        api.end_of(api.expect(200, "/v1/jobs", row("spend", "E", tag="E"))["job"])

        def tells_of_all():
            status, events = api.call("/v1/events")
            return status == 200 and {it["key"] for it in events if it["state"] == "succeeded"} == set(
                "ABCDE"
            )

        with contextlib.suppress(SystemExit):
            until(tells_of_all, "the events", 60)
        need(tells_of_all(), f"a minute later, a call with no cursor gets {api.call('/v1/events')}")


main(globals())
