"""A node's URL is pointed at a new, empty machine, and the old one is switched off a little later. The new one serves."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # The old machine is switched off first.


class Name(Line):
    """Like a name in the DNS: a change reaches new connections only."""

    async def bridge(self, near_in, near_out, _):
        await super().bridge(near_in, near_out, self.port)


def case_the_name_moves_first():
    rig = Rig(relays=3)
    name = Name(rig)
    name.port, rig.urls[0] = rig.ports[0], name.urls[0]
    spawn = rig.spawn
    rig.spawn = lambda who, *args, **more: spawn(
        who, *args, *(["--advertise", rig.urls[0]] if who in ("relay0", "new") else []), **more
    )
    with rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=a")
        if CONTROL:
            rig.kill("relay0")
        name.port = free_port()
        words = ["relay", "--dir", "new", "--listen", f"127.0.0.1:{name.port}", "--peer", rig.urls[1]]
        with contextlib.suppress(subprocess.TimeoutExpired):
            rig.spawn("new", *words).wait(20)
        if not CONTROL:
            rig.kill("relay0")
        if rig.processes["new"].poll() is not None:
            rig.spawn("new", *words)  # As systemd would.
        time.sleep(3)
        said = (rig.dir / "new.err").read_text().splitlines()[-1]
        need(rig.processes["new"].poll() is None, f"the node that the URL leads to stays down: {said}")


main(globals())
