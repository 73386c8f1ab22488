"""A connection with no login asks for /metrics many times, and never reads the answers."""

from rig import *


def is_open(peer):
    return peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == 1


def case_a_node_closes_a_connection_that_neither_logs_in_nor_reads():
    with Rig() as rig:
        descriptors = lambda: sum(
            "socket" in os.readlink(it)
            for it in Path(f"/proc/{rig.processes['relay0'].pid}/fd").iterdir()
            if it.exists()
        )
        time.sleep(1)
        before, peers = descriptors(), []
        for _ in range(20):
            peers.append(peer := socket.socket())
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            peer.connect(("127.0.0.1", rig.ports[0]))
            peer.sendall(
                b"GET /metrics HTTP/1.1\r\nHost: relay.example\r\n\r\n"
                * (1 if os.environ.get("CONTROL") else 100)
            )
        until(lambda: descriptors() >= before + 20, "the node's accepts")
        end = time.monotonic() + 90
        while descriptors() > before and time.monotonic() < end:
            time.sleep(1)
        need(
            descriptors() <= before,
            f"after 90 s the node still holds {descriptors() - before} of 20 connections that never logged in or read",
        )


main(globals())
