"""A job with no key is unseen, and is submitted again with a default written out or left out. With CONTROL=1 the repeat is
the same command."""

from steps import *
from synchronised import CONTROL, rsync


def the_repeat_is_stopped(first, second):
    first, second = (("w", "spend", "tag=S1", *it) for it in (first, first if CONTROL else second))
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        job = rig.job("submit", *first)["job"]
        rsync(rig.dir / "alice", rig.dir / "laptop")
        for user in ("alice", "laptop"):
            error = rig.job("run", *second, user=user).get("error", {})
            need(
                (error.get("code"), error.get("job", {}).get("job")) == ("already_open", job),
                f"{user}'s repeat was not stopped",
            )
        (
            rig.cli("run", *second, "--again"),
            rig.cli("wait", job),
            rig.cli("run", *first),
            rig.cli("run", *second),
        )
        need(rig.starts()["S1"] == 4, f"S1 started {rig.starts()['S1']} times")


def case_the_repeat_writes_it_out():
    the_repeat_is_stopped([], ["bytes=0"])


def case_the_repeat_leaves_it_out():
    the_repeat_is_stopped(["bytes=0"], [])


main(globals())
