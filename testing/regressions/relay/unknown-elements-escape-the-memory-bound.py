"""A proxy repeats a client's `Send` for a worker that is off, with one more element, which relay.md says that a reader skips."""

import zlib

from rig import *


class Padding(Line):
    repeats = 0

    async def pump(self, source, sink, way, not_before):
        if way == "down":
            return await super().pump(source, sink, way, not_before)
        with contextlib.closing(sink), contextlib.suppress(OSError, EOFError):
            sink.write(await source.readuntil(b"\r\n\r\n"))
            while header := await source.readexactly(2):
                longer = await source.readexactly({126: 2, 127: 8}.get(header[1] & 127, 0))
                mask = await source.readexactly(4)
                masked = await source.readexactly(
                    int.from_bytes(longer, "big") if longer else header[1] & 127
                )
                sink.write(header + longer + mask + masked)
                frame = bytes(byte ^ mask[index % 4] for index, byte in enumerate(masked))
                if frame.startswith(b"\x01\x82\x06") and zlib.crc32(frame[:-4]) == int.from_bytes(
                    frame[-4:], "little"
                ):
                    extra = bytes(0 if os.environ.get("CONTROL") else 250_000)
                    head = b"\x01\x83" + frame[2:-4] + b"\x5a" + len(extra).to_bytes(4, "big") + extra
                    frame = head + zlib.crc32(head).to_bytes(4, "little")
                    while self.repeats:
                        self.repeats -= 1
                        sink.write(b"\x82\xff" + len(frame).to_bytes(8, "big") + bytes(4) + frame)
                        await sink.drain()


def case_held_messages_stay_within_the_nodes_memory():
    with Rig(relay_flags=["--memory", "8MiB"]) as rig:
        line = Padding(rig)
        rig.add_worker("w", rig.add_user(urls=line.urls))
        rig.cli("run", "w", "spend", "tag=first")
        rig.kill("w")
        megabytes = lambda: (
            int(Path(f"/proc/{rig.processes['relay0'].pid}/statm").read_text().split()[1]) // 256
        )
        before, line.repeats = megabytes(), 2000
        rig.spawn("client", "submit", "w", "spend", "tag=second", "--wait", "20s")
        until(lambda: not line.repeats, "the repeats")
        time.sleep(2)
        need(
            megabytes() - before < 64,
            f"with --memory 8MiB, one connection's held messages took the node from {before} to {megabytes()} MiB",
        )
        return f"{before} to {megabytes()} MiB"


main(globals())
