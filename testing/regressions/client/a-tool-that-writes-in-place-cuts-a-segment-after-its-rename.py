"""A tool that writes in place, as `cp` and `rsync --inplace` do, has just opened a segment when a command appends to that
and renames it. The tool's steps are made by hand, to hit that moment. With CONTROL=1 it opens the file after the command."""

from steps import *
from synchronised import CONTROL


def case_the_home_keeps_the_request():
    with Rig() as rig:
        home = rig.dir / "alice"
        rig.add_worker("w", rig.add_user()), rig.cli("run", "w", "spend", "tag=earlier")
        [segment], [copy] = home.glob("outbox/*@*"), home.glob("outbox/copies/*")
        earlier = {it: it.read_bytes() for it in (segment, copy)}
        opened = None if CONTROL else segment.open("r+b")
        job = rig.job("run", "w", "spend", "tag=S1")["job"]
        with opened or segment.open("wb") as file:
            file.write(earlier[segment]), file.truncate()
        copy.write_bytes(earlier[copy])
        rig.cli("repair")
        need(job in rig.cli("jobs", "--json").stdout, "the home has lost the request")


main(globals())
