"""Each of 600 admitted connections is sent messages of the largest size, and reads none."""

from outside import link
from outside.session import Identity
from rig import *
from websockets.uri import parse_uri

TRIGGER = not os.environ.get("CONTROL")
PING, PONG = 4, 5


def case_unread_messages_stay_within_the_nodes_memory():
    with Rig(relay_flags=["--memory", "8MiB"]) as rig, contextlib.ExitStack() as stack:
        party = Identity(os.urandom(32))
        for _ in range(601):
            stream = stack.enter_context(socket.create_connection(("127.0.0.1", rig.ports[0])))
            sender = link.Link(link.WebSocket(stream, parse_uri(rig.urls[0])), party)

        def ask_for_the_nodes_id():
            sender.send(link.frame([PING, 1]))
            return next(head[3][0] for head in sender.heads() if head[:2] == [PONG, 1])

        statm = Path(f"/proc/{rig.processes['relay0'].pid}/statm")
        megabytes = lambda: int(statm.read_text().split()[1]) // 256
        before, node = megabytes(), ask_for_the_nodes_id()
        # Connections are numbered as they come, after the two of the node's mirror.
        for _ in range(3):
            for first in range(3, 603, 20):
                to = [part for number in range(first, first + 20) for part in ([1, node, number], b"")]
                sender.send(link.frame([link.SEND, to]) + bytes(250_000 * TRIGGER))
                ask_for_the_nodes_id()
        need(
            megabytes() - before < 64, f"with --memory 8MiB, the node went from {before} to {megabytes()} MiB"
        )


main(globals())
