"""A home whose last request `rsync -au` has taken back."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def rsync(source, target, *options):
    subprocess.run(["rsync", "-au", *options, f"{source}/", target], check=True)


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
        # As if all of that had happened within one second, which a busy machine cannot promise.
        for copy in laptop.glob("outbox/*"):
            if (original := home / "outbox" / copy.name).exists():
                second = original.stat().st_mtime_ns // 10**9 - CONTROL
                os.utime(copy, (second, second))
        rsync(laptop, home, *options), rsync(home, laptop, *options)
        yield rig
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")
