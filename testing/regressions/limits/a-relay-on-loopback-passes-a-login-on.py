"""A mock relay on loopback hands a user the challenge of a real node, and shows that node the user's answer.
CONTROL=1 gives the mock a challenge of its own."""

import cbor2
from outside import link
from rig import *
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect
from websockets.sync.server import serve


def case_a_login_counts_only_at_the_relay_that_it_was_made_for():
    with Rig() as rig:
        welcomes = []

        def mock(user):
            headers = {link.LOCAL_HEADER: link.local_token()[0]}
            with connect(rig.urls[0], proxy=None, additional_headers=headers) as node:
                challenge = cbor2.loads(node.recv()[1:-4])
                if os.environ.get("CONTROL"):
                    challenge[1] = os.urandom(32)
                user.send(link.frame(challenge))
                node.send(next(frame for frame in user if frame[2] == link.LOGIN))
                try:
                    welcomes.append(any(frame[2] == link.WELCOME for frame in node))
                except ConnectionClosed:
                    welcomes.append(False)

        with serve(mock, "127.0.0.1", 0) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            rig.add_user(urls=[f"ws://127.0.0.1:{server.socket.getsockname()[1]}"])
            rig.cli("add", "w", rig.add_user("nobody"), ok=False)
            rig.spawn("user", "tasks", "w")
            until(lambda: welcomes, "the user's login")
            rig.kill("user")
        need(not any(welcomes), "the node welcomed the mock as a user who had never dialled that node")


main(globals())
