"""A mock relay hands a user the challenge of a real node, and shows that node the user's answer. Needs root, and namespaces of its own."""

import cbor2
from outside import link
from rig import *
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect
from websockets.sync.server import serve

TRIGGER = not os.environ.get("CONTROL")
# On loopback the mock would be a tunnel on the user's own machine, and those must work.
MOCK = "192.0.2.1"
os.environ |= {"NO_PROXY": "*", "no_proxy": "*"}


def case_a_login_counts_only_at_the_relay_that_it_was_made_for():
    subprocess.run(["ip", "address", "add", MOCK, "dev", "lo"], check=True)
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

        with serve(mock, MOCK, 0) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            rig.add_user(urls=[f"ws://{MOCK}:{server.socket.getsockname()[1]}"])
            rig.cli("add", "w", rig.add_user("nobody"), ok=False)
            rig.spawn("user", "tasks", "w")
            until(lambda: answers, "the user's login")
            rig.kill("user")
        need(
            link.WELCOME not in answers,
            "the node welcomed the mock as a user who had never dialled that node",
        )


def case_a_balancers_name_works_once_the_host_has_given_it():
    with Rig(relay_flags=["--open"]) as rig:
        (rig.dir / "hosts").write_text("127.0.0.1 front.test\n")
        mount_over(rig.dir / "hosts", "/etc/hosts")
        rig.mounts.append("/etc/hosts")
        owner = rig.add_user(urls=[Line(rig).urls[0].replace("127.0.0.1", "front.test")])
        until(lambda: "--public-name" in rig.cli("doctor", ok=False).stdout, "the refusal's advice", 60)
        rig.kill("relay0")
        rig.node_flags += ["--public-name", "front.test"]
        rig.start_relay(0)
        rig.add_worker("w", owner)
        rig.cli("run", "w", "spend", "tag=a", "--wait", "60s")


main(globals())
