"""A relay that lies to one party, and a fleet's worker whose clock can be set."""

from claims import *


class Censor:
    """One party's line to the only node. Once it `is_lying`, nothing reaches the coordinator, and each call to that is answered
    with all that the party has ever been delivered, in a new order."""

    def __init__(self, rig, host="hub"):
        self.host, self.port = from_text(address_of(rig, host)), rig.ports[0]
        self.is_lying, self.delivered, self.replays = False, [], 0
        door = socket.create_server(("127.0.0.1", 0))
        self.urls = [f"ws://127.0.0.1:{door.getsockname()[1]}"]
        threading.Thread(target=lambda: asyncio.run(self.serve(door)), daemon=True).start()

    async def serve(self, door):
        await (await asyncio.start_server(self.bridge, sock=door)).serve_forever()

    async def bridge(self, near_in, near_out):
        with contextlib.closing(near_out), contextlib.suppress(OSError, EOFError):
            far_in, far_out = await asyncio.open_connection("127.0.0.1", self.port)
            with contextlib.closing(far_out):
                for source, sink in ((near_in, far_out), (far_in, near_out)):
                    sink.write(await source.readuntil(b"\r\n\r\n"))
                await asyncio.gather(self.up(near_in, far_out, near_out), self.down(far_in, near_out))

    async def up(self, source, sink, back):
        while True:
            frame, message = await read_message(source)
            if self.is_lying and self.host in message[:64]:
                self.replays += 1
                back.writelines(random.sample(self.delivered, len(self.delivered)))
            else:
                sink.write(frame)

    async def down(self, source, sink):
        while True:
            frame, message = await read_message(source)
            if not self.is_lying and message[2:3] in (bytes([link.DELIVER]), bytes([link.KEYS])):
                self.delivered.append(frame)
            sink.write(frame)


def restart_later(rig, worker, hours):
    """Clients get the same time."""
    if worker in rig.processes:
        rig.kill(worker)
    clock, _ = wall_clock(rig, f"+{hours}h")
    rig.start_worker(worker, clock)
    confirm = ["worker", "confirm-time", "--dir", rig.dir / worker]  # The node's clock is left behind.
    until(lambda: rig.cli(*confirm, ok=False).returncode == 0, "the worker")
    rig.env = lambda user: Rig.env(rig, user) | clock


def runs_or_waits(rig, worker, user, tag):
    """Whether a task that is no reagent starts. Otherwise the worker has refused it, or says that it waits for a coordinator."""
    # Without a fresh card, the client would go by the mirrors, whose clocks `restart_later` leaves behind.
    listed = lambda: json.loads(rig.cli("workers", "--json", user=user).stdout)
    until(lambda: any(it["name"] == worker and it["online"] for it in listed()), "the worker's card", 90)
    give_up_at = time.monotonic() + 90
    while True:
        job = rig.job("run", worker, "spend", f"tag={tag}", "--key", tag, "--wait", "2s", user=user)
        if rig.starts()[tag] or "coordinator" in str(job.get("waiting")) or job["rc"] != 14:
            return rig.starts()[tag] > 0
        need(time.monotonic() < give_up_at, f"timed out: {job}")
