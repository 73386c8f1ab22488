"""A node on loopback has neither a token nor `--open`. A TCP tunnel, as `ssh -R` makes, leads to it."""

from outside import link
from outside.session import Identity
from rig import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_stranger_is_not_admitted_through_a_tunnel():
    with Rig() as rig:
        if not TRIGGER:
            rig.cli("relay", "token", "create", "--dir", rig.dir / "relay0", "lab")
            time.sleep(2)
        tunnel = Line(rig)
        if TRIGGER:
            with link.dial([f"--relay={rig.urls[0]}"], Identity(os.urandom(32))):
                pass
        # From here on it is a stranger, who sends the same bytes but can hold no socket on this machine.
        link.local_token()[1].close()
        with contextlib.suppress(OSError), link.dial([f"--relay={tunnel.urls[0]}"], Identity(os.urandom(32))):
            need(False, "a stranger with no token was welcomed through the tunnel")
        need(tunnel.sent["down"], "set-up: the node never answered")


main(globals())
