"""A lab's own set of mirrors changes only on its worker's signature, whatever the relay lists.
The relay lists the lab's mirrors as its nodes before `--use`, and as draining once the worker is off.
The host then hides FC2 from a recovery. CONTROL=1 leaves out the first lie, so the journal never moves."""

import io

import cbor2
from claims import *
from mirrors import *

CONTROL = os.environ.get("CONTROL") == "1"
MIRRORS = 13
FC2 = ("reagent", "tag=FC2", "--key", "FC2", "--wait", "30s")


class Liar:
    """A proxy for every node, which changes the list of mirrors, and can drop the entries for some."""

    def __init__(self, rig):
        self.edit, self.lines, self.starved = lambda listed: listed, [], []
        doors = {socket.create_server(("127.0.0.1", 0)): port for port in rig.ports}
        self.urls = [f"ws://127.0.0.1:{door.getsockname()[1]}" for door in doors]
        threading.Thread(target=lambda: asyncio.run(self.serve(doors)), daemon=True).start()

    async def serve(self, doors):
        self.loop = asyncio.get_running_loop()
        for door, port in doors.items():
            await asyncio.start_server(lambda *near, port=port: self.bridge(*near, port), sock=door)
        await asyncio.Future()

    async def bridge(self, near_in, near_out, port):
        with contextlib.closing(near_out), contextlib.suppress(OSError, EOFError):
            far_in, far_out = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(far_out):
                for source, sink in ((near_in, far_out), (far_in, near_out)):
                    sink.write(await source.readuntil(b"\r\n\r\n"))
                await asyncio.gather(self.pump(near_in, far_out), self.pump(far_in, near_out))

    async def pump(self, source, sink):
        while True:
            frame, message = await read_message(source)
            if message[2:3] == bytes([MIRRORS]):
                self.listed = wire.decode(message[:-4])[1]
                self.lines.append(sink)
                self.send_list(sink)
            elif not self.is_dropped(message):
                sink.write(frame)

    def is_dropped(self, message):
        if not self.starved or message[2:3] != bytes([link.SEND]):
            return False
        rest = io.BytesIO(message[1:])
        routes = cbor2.load(rest)[1][::2]
        return len(rest.read()) > 4 and all(route[1] in self.starved for route in routes)

    def send_list(self, sink):
        message = link.frame([MIRRORS, self.edit(self.listed)])
        if not sink.is_closing():
            sink.write(b"\x82\x7e" + len(message).to_bytes(2, "big") + message)

    def tell(self, edit):
        self.edit = edit
        for sink in set(self.lines):
            self.loop.call_soon_threadsafe(self.send_list, sink)


def public_keys(rig, address):
    while True:
        with (
            contextlib.suppress(TimeoutError),
            link.dial([f"--relay={rig.urls[0]}"], Identity(bytes(32))) as line,
        ):
            party, sealing = line.look_up(from_text(address))
            return [party.signing, sealing]


def copies(rig, whose):
    while True:
        with contextlib.suppress(FileNotFoundError):
            return sum(it.stat().st_size > 200_000 for it in rig.dir.glob(f"{whose}?/**/blobs/*/*"))


@contextlib.contextmanager
def hidden_by_the_host(rig, addresses):
    """Afterwards the host's mirrors answer as if the block had never run."""

    def stop_and_list():
        for n in range(3):
            rig.kill(f"host{n}")
        memos = Path(os.environ["SEALRUN_RUNTIME_DIR"]).glob("*/*")
        memos = [it for it in memos if any(address in it.name for address in addresses)]
        return memos + [it for it in rig.dir.glob("host?/**/*") if it.is_file() and it.name != "origin"]

    saved = {it: it.read_bytes() for it in stop_and_list()}
    for n in range(3):
        mirror(rig, f"host{n}")
    yield
    for new in set(stop_and_list()) - set(saved):
        new.unlink()
    for path, content in saved.items():
        if not path.exists() or path.read_bytes() != content:
            path.write_bytes(content)
    for n in range(3):
        mirror(rig, f"host{n}")


def case_the_journal_stays_in_the_lab():
    with Rig() as rig:
        relay = Liar(rig)
        rig.relay_flags = lambda urls: Rig.relay_flags(rig, relay.urls)
        mirrors = {who: [mirror(rig, f"{who}{n}") for n in range(3)] for who in ("lab", "host")}
        keys = {who: [public_keys(rig, it) for it in addresses] for who, addresses in mirrors.items()}

        def as_nodes(who, draining=False):
            return [[f"ws://127.0.0.1:1/{who}{n}", keys[who][n], True, draining] for n in range(3)]

        relay.tell(lambda _: as_nodes("host" if CONTROL else "lab"))
        rig.add_worker("w", rig.add_user())
        use(rig, mirrors["lab"])
        rig.cli("run", "w", *FC1, "bytes=500000")
        rig.cli("worker", "stop", "--wait", "--dir", rig.folders["w"])
        need(copies(rig, "lab") and not copies(rig, "host"), "set-up: only the lab should have the result")
        relay.tell(lambda _: as_nodes("host") + as_nodes("lab", draining=True))
        end = time.monotonic() + 35
        while time.monotonic() < end and copies(rig, "lab"):
            time.sleep(0.5)
        where = (
            f"the host had {copies(rig, 'host')} copies of the first result, and the lab {copies(rig, 'lab')}"
        )
        has_moved = copies(rig, "host")
        with hidden_by_the_host(rig, mirrors["host"]):
            relay.starved = [from_text(it) for it in mirrors["lab"] if has_moved]
            start(rig)
            second_machine(rig)
            rig.cli("run", "w", *FC2)
            rig.kill("w")
        relay.starved = []
        until(lambda: remove_the_workers_folders(rig), "the disk to go")
        rig.folders["w"] = rig.dir / "rebuilt"
        named = [word for address in mirrors["lab"] for word in ("--mirror", address)]
        rig.cli("worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"], *named)
        start(rig)
        rig.job("run", "w", *FC2, user="laptop")
        need(rig.starts()["FC2"] == 1 and not has_moved, f"FC2 started {rig.starts()['FC2']} times; {where}")


main(globals())
