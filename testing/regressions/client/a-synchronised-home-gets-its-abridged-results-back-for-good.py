"""A home that is synchronised through a shared folder stays small once its saved results are abridged.

CONTROL=1 makes no copy while the segments grow.
"""

from steps import *
from synchronised import CONTROL, rsync


class Later(Rig):
    def __enter__(self):
        self.clock = fake_clock(self)
        return super().__enter__()

    def env(self, user):
        return super().env(user) | self.clock | {"FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def case_earlier_names_come_back():
    with Later() as rig:
        rig.add_worker("w", rig.add_user())
        home, share = rig.dir / "alice", rig.dir / "share"
        size = lambda: sum(it.stat().st_size for it in home.glob("outbox/0000000[12]-*"))
        for n in range(20):
            rig.cli("run", "w", "reagent", f"tag=K{n}x", "bytes=40000", "--key", f"K{n}x", "--out", f"o{n}")
            if not CONTROL:
                rsync(home, share)
        rsync(home, share)
        set_clock(rig, "+40d"), time.sleep(2)
        for n in range(10):
            rig.cli("run", "w", "spend", f"tag=L{n}", "bytes=40000")
        abridged = size()
        expect_set_up(abridged < 100_000, "nothing was abridged")

        rsync(home, share), rsync(share, home)
        rig.cli("run", "w", "spend", "tag=last")
        need(size() == abridged, f"two segments took {abridged} bytes, and now take {size()}")


main(globals())
