"""The folder `events` is deleted while `serve` runs, just as a plate's jobs end. In the control they end later."""

from approved import *


def case_a_fresh_start_tells_of_every_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        api, keys = Served(rig), set()

        def plate(name):
            keys.update(new := [f"{name}-{well}" for well in range(96)])
            return rig.sheet(["worker,task,key,tag", *(f"w,spend,{key},t" for key in new)], f"{name}.csv")

        def told():
            return {event["key"]: event["state"] for event in api.expect(200, "/v1/events")}

        rig.cli("batch", plate("old"))
        rig.cli("worker", "pause", "--dir", "w")
        # The server looks at the home twice a second, and may do so before the cancels.
        for attempt in "ABCDE":
            rig.cli("batch", sheet := plate(attempt), "--wait", "2s", ok=False)
            until(
                lambda: told().keys() == keys and "pending" not in told().values(), "the plate's events", 60
            )
            time.sleep(2)
            shutil.rmtree(rig.dir / "alice/events")
            time.sleep(3 * CONTROL)
            rig.cli("batch", sheet, "--cancel", ok=False)
            with contextlib.suppress(SystemExit):
                until(lambda: told().keys() == keys, "every job", 60)
            need(
                told().keys() == keys,
                f"a minute later, a fresh start tells of {len(told())} of the {len(keys)} jobs",
            )


main(globals())
