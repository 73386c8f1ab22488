"""A tool that writes in place has just opened a segment when a command saves a request there, which no worker hears of.
The tool's steps are made by hand, to hit that moment. With CONTROL=1 it opens the file after the command."""

from steps import *
from synchronised import CONTROL


def case_the_home_keeps_the_request():
    with Rig() as rig:
        home = rig.dir / "alice"
        rig.add_worker("w", rig.add_user()), rig.cli("run", "w", "spend", "tag=earlier")
        stop(rig), rig.kill("relay0")
        [segment], [copy] = home.glob("outbox/*@*"), home.glob("outbox/copies/*")
        earlier = {it: it.read_bytes() for it in (segment, copy)}
        opened = None if CONTROL else segment.open("r+b")
        job = rig.job("submit", "w", "spend", "tag=S1", "--wait", "2s")["job"]
        with opened or segment.open("wb") as file:
            file.write(earlier[segment]), file.truncate()
        copy.write_bytes(earlier[copy])
        rig.start_relay(0), start(rig), rig.cli("repair")
        need(job in rig.cli("jobs", "--json").stdout, "the home has lost the request")


main(globals())
