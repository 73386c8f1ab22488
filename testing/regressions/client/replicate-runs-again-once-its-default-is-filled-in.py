"""Two replicates differ only in that one leaves a cell to its default. That cell is filled in."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_writing_out_a_default_starts_nothing():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        header, blank, written = "worker,task,tag,bytes", "w,spend,A,", "w,spend,A,0"
        rig.cli("batch", rig.sheet([header, blank, blank if CONTROL else written]))
        done = rig.cli("batch", rig.sheet([header, written, written]))
        need(rig.starts() == {"A": 2}, f"two rows made {dict(rig.starts())} starts: {done.stderr.strip()!r}")


main(globals())
