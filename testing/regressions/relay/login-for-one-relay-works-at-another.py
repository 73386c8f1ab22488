"""A mock relay hands a user the challenge of a real node, and shows that node the user's answer."""

import cbor2
from outside import link
from rig import *
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect
from websockets.sync.server import serve

TRIGGER = not os.environ.get("CONTROL")


def case_a_login_counts_only_at_the_relay_that_it_was_made_for():
    with Rig() as rig:
        answers = []

        def mock(user):
            with connect(
                rig.urls[0], proxy=None, additional_headers={link.LOCAL_HEADER: link.local_token()[0]}
            ) as node:
                challenge = cbor2.loads(node.recv()[1:-4])
                if not TRIGGER:
                    challenge[1] = os.urandom(32)
                user.send(link.frame(challenge))
                node.send(next(frame for frame in user if frame[2] == link.LOGIN))
                with contextlib.suppress(TimeoutError, ConnectionClosed):
                    while (tag := node.recv(5)[2]) != link.WELCOME:
                        pass
                    return answers.append(tag)
                answers.append(None)

        with serve(mock, "127.0.0.1", 0) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            rig.add_user(urls=[f"ws://127.0.0.1:{server.socket.getsockname()[1]}"])
            rig.cli("add", "w", rig.add_user("nobody"), ok=False)
            rig.spawn("user", "tasks", "w")
            until(lambda: answers, "the user's login")
            rig.kill("user")
        need(
            link.WELCOME not in answers,
            "the node welcomed the mock as a user who had never dialled that node",
        )


main(globals())
