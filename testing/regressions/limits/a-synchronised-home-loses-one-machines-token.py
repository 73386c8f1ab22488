"""Two machines of one home are each given a token between two synchronisations. With CONTROL=1 there is one in between."""

from steps import *
from synchronised import CONTROL, rsync


def case_both_tokens_are_kept():
    with Rig() as rig:
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        rig.add_user(), rsync(home, laptop)
        rig.cli("init", "--token", "FIRST")
        if CONTROL:
            rsync(home, laptop)
        os.utime(home / "relays.json", (time.time() - 60,) * 2)
        rig.cli("init", "--token", "SECOND", user="laptop")
        rsync(home, laptop), rsync(laptop, home)
        need(
            any(b"FIRST" in it.read_bytes() for it in home.rglob("*") if it.is_file()),
            "the first token is gone",
        )


main(globals())
