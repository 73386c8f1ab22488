"""Node 2 is down. Two workers' takes of one key are delayed, and reach nodes 0 and 1 in opposite orders. Their frees are late too."""

from claims import *
from outside.session import from_text

TRIGGER = not os.environ.get("CONTROL")


class Delaying(Line):
    """Drops some steps of its worker's claims. It keeps the take, to pass on to one mirror at a time."""

    dropped, take = (), None

    async def pump(self, source, sink, way, not_before):
        if way == "down":
            return await super().pump(source, sink, way, not_before)
        self.loop = asyncio.get_running_loop()
        with contextlib.closing(sink), contextlib.suppress(OSError, EOFError):
            sink.write(await source.readuntil(b"\r\n\r\n"))
            while True:
                sent, frame = await read_message(source)
                if frame.startswith(b"\x01\x82\x06"):
                    (_, routes), data = split(frame)
                    is_claim = routes[1].startswith(b"\x01\x82\x18\x32")
                    if is_claim and (batch := wire.decode(data)[0]) and batch[0][1] in self.dropped:
                        if batch[0][1] == TAKE:
                            self.take = sink, routes, data
                        continue
                sink.write(sent)

    def pass_on(self, mirror):
        sink, routes, data = self.take
        place = next(place for place in range(0, len(routes), 2) if routes[place][1] == mirror)
        frame = link.frame([link.SEND, routes[place : place + 2]]) + data
        self.loop.call_soon_threadsafe(sink.write, b"\x82\xfe" + len(frame).to_bytes(2) + bytes(4) + frame)


def case_one_of_two_workers_that_race_runs_the_key():
    with Rig(relays=3) as rig:
        two_instruments(rig)
        lines = {"seq": Delaying(rig, rtt_s=0.8), "seq2": Delaying(rig, rtt_s=0.8)}
        for name, line in lines.items():
            rig.kill(name)
            config = rig.dir / name / "worker.toml"
            config.write_text(
                re.sub(r"(?m)^relays = .*", f"relays = {json.dumps(line.urls[:1])}", config.read_text())
            )
            rig.start_worker(name)
            rig.cli("run", name, "spend", "tag=back", "--wait", "30s")
        rows = rig.job("worker", "status", "--dir", rig.dir / "seq")["journal"]["mirrors"]
        first, second = (from_text(row["address"]) for row in rows if row["seat"] != rig.urls[2])
        rig.kill("relay2")
        runs = []
        for (name, line), user in zip(lines.items(), ("ada", "bob"), strict=True):
            line.dropped = (TAKE, FREE)
            runs.append(rig.spawn(user, "run", name, *FC1[:-1], "50s", "--json", user=user))
            until(lambda: line.take, f"the take of {name}")
        one, other = lines.values()
        one.pass_on(first)
        if not TRIGGER:
            one.pass_on(second)
        time.sleep(0.5)
        other.pass_on(second)
        time.sleep(0.5)
        other.pass_on(first), one.pass_on(second)
        time.sleep(8)
        one.dropped = other.dropped = ()
        for run in runs:
            run.wait()
        states = [json.loads((rig.dir / f"{user}.out").read_text())["state"] for user in ("ada", "bob")]
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times, and the jobs are {states}")


main(globals())
