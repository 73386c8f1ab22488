"""A home whose last request `rsync -au` has taken back."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def rsync(source, target, *options):
    copy_live("rsync", "-au", *options, f"{source}/", target)


def date_alike(laptop: Path, home: Path) -> None:
    """As if all since the copy had happened within one second, which a busy machine cannot promise."""
    for copy in laptop.glob("outbox/*"):
        for original in home.glob(f"outbox/{copy.name.partition('@')[0]}*"):
            second = original.stat().st_mtime_ns // 10**9 - CONTROL
            os.utime(copy, (second, second))


@contextlib.contextmanager
def taken_back(*command, options=()):
    """The command runs FC1 just after the home was copied to `laptop`. It must have run once in the end."""
    with Rig() as rig:
        owner, home, laptop = rig.add_user(), rig.dir / "alice", rig.dir / "laptop"
        rig.add_worker("w", owner), rig.add_worker("spare", owner)
        rig.sheet(["worker,task,tag", "w,spend,FC1"])
        rig.cli("run", "w", "spend", "tag=earlier")
        rsync(home, laptop)
        rig.cli(*command)
        date_alike(laptop, home)
        rsync(laptop, home, *options), rsync(home, laptop, *options)
        yield rig
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")
