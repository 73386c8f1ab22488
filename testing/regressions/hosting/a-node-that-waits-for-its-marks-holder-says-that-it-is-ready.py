"""A node restarts while another is down, and the third, which holds its mark, freezes meanwhile."""

from reboots import *


def ask(rig, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(f"http://127.0.0.1:{rig.ports[0]}{path}", timeout=10).status
    except urllib.error.HTTPError as error:
        return error.status


def state(rig):
    return rig.cli("relay", "status", "--dir", rig.dir / "relay0").stdout.splitlines()[0]


def case_it_is_ready_only_once_the_holder_has_answered():
    with RebootRig(relays=3) as rig:
        until(lambda: ask(rig, "/healthz/copies") == 200, "the all-clear", 60)

        def has_left_a_mark():
            rig.off("relay0")
            if (rig.dir / "relay0/mirror/journals/mark").exists():
                return True
            # Its mirror had yet to hear that the other node is down.
            rig.start_relay(0), time.sleep(5)

        rig.kill("relay2"), time.sleep(5)
        until(has_left_a_mark, "a mark", 60)
        stopped, holder = state(rig), rig.processes["relay1"]
        holder.send_signal(signal.SIGSTOP)
        try:
            rig.start_relay(2), rig.start_relay(0)
            # Long enough for a start to stop waiting for silent nodes.
            end = time.monotonic() + 15
            while time.monotonic() < end:
                for path in "/readyz", "/readyz/quorum", "/healthz/copies":
                    need(ask(rig, path) == 503, f"{path} passes, and `relay status` says {state(rig)!r}")
                time.sleep(0.2)
            need(f"waiting for {rig.urls[1]}" in state(rig), f"`relay status` says {state(rig)!r}")
        finally:
            holder.send_signal(signal.SIGCONT)
        until(lambda: ask(rig, "/readyz/quorum") == 200 and "in service" in state(rig), "its return", 60)
        need("not answering" in stopped, f"of a stopped node, `relay status` says {stopped!r}")


main(globals())
