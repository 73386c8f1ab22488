"""Each of 600 admitted connections sends most of one message of the largest size, and stops."""

from outside import link
from outside.session import Identity
from rig import *
from websockets.uri import parse_uri

TRIGGER = not os.environ.get("CONTROL")


def case_half_sent_messages_stay_within_the_nodes_memory():
    with Rig(relay_flags=["--memory", "8MiB"]) as rig, contextlib.ExitStack() as stack:
        party, streams = Identity(os.urandom(32)), []
        for _ in range(600):
            streams.append(stack.enter_context(socket.create_connection(("127.0.0.1", rig.ports[0]))))
            link.Link(link.WebSocket(streams[-1], parse_uri(rig.urls[0])), party)
        statm = Path(f"/proc/{rig.processes['relay0'].pid}/statm")
        megabytes = lambda: int(statm.read_text().split()[1]) // 256
        before = megabytes()
        for stream in streams:
            with contextlib.suppress(OSError):  # The node may hold it back, or close it.
                stream.settimeout(0.05)
                stream.sendall(
                    b"\x82\xff" + (256 << 10).to_bytes(8, "big") + bytes(4 + (250_000 if TRIGGER else 0))
                )
        time.sleep(3)
        need(
            megabytes() - before < 64, f"with --memory 8MiB, the node went from {before} to {megabytes()} MiB"
        )


def case_a_slow_line_gets_its_messages_past_half_sent_ones():
    with Rig(relay_flags=["--memory", "8MiB"]) as rig, contextlib.ExitStack() as stack:
        rig.add_worker("w", rig.add_user(), urls=Line(rig, bytes_per_s=30_000).urls)
        for _ in range(64 * TRIGGER):
            stream = stack.enter_context(socket.create_connection(("127.0.0.1", rig.ports[0])))
            link.Link(link.WebSocket(stream, parse_uri(rig.urls[0])), Identity(os.urandom(32)))
            stream.sendall(b"\x82\xff" + (256 << 10).to_bytes(8, "big") + bytes(250_000))
        rig.cli("run", "w", "spend", "tag=slow", "bytes=200000", "--out", "out", "--wait", "35s")
        need(rig.intact("slow", "out"), "the result is damaged")


main(globals())
