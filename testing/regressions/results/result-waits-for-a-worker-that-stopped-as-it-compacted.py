"""A worker's transfers stall while it compacts its journal, and then it stops. Every mirror is up."""

import cbor2
from sites import *

TRIGGER = not os.environ.get("CONTROL")


class Lanes(Line):
    """Can hold back the bulk lane, which stretches the round trip in which the worker has to stop."""

    is_stalled = False

    async def pump(self, source, sink, way, not_before):
        if way == "down":
            return await super().pump(source, sink, way, not_before)
        with contextlib.closing(sink), contextlib.suppress(OSError, EOFError):
            sink.write(await source.readuntil(b"\r\n\r\n"))
            is_bulk = False
            while True:
                sent, frame = await read_message(source)
                if frame.startswith(b"\x01\x82\x01"):
                    is_bulk = cbor2.loads(frame[1:-4])[1][4] == 1
                if not (is_bulk and self.is_stalled and frame.startswith(b"\x01\x82\x06")):
                    sink.write(sent)


def case_a_saved_result_is_served_whenever_its_worker_stops():
    with Rig(relays=3) as rig:
        line = Lanes(rig)
        rig.add_worker("w", rig.add_user(), urls=line.urls, env=fake_clock(rig))
        job = rig.cli("submit", "w", "reagent", "tag=FC1", "bytes=3000000", "--key", "FC1").stdout.strip()
        until(lambda: rig.job("status", job)["state"] == "succeeded", "the outcome")
        rig.cli("batch", rig.sheet(["worker,task,tag"] + [f"w,spend,{row}" for row in range(100)]))
        time.sleep(3)
        line.is_stalled = TRIGGER
        pass_days(rig, 10)
        rig.kill("w")
        need(len(holders(rig)) >= 2, "set-up: two mirrors should have the result")
        done = rig.cli("fetch", job, "--out", "out", "--wait", "20s", ok=False)
        need(
            rig.intact("FC1", "out"),
            f"with every mirror up, nobody serves it: {done.stderr.strip()[-200:]!r}",
        )


main(globals())
