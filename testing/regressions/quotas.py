"""An institute that reaches its `--storage`. CONTROL=1 leaves it room."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def institute(rig, env=None):
    rig.ca_flags = [
        "--token",
        rig.cli("relay", "token", "create", "--dir", rig.dir / "relay0", "oxford").stdout.strip(),
    ]
    owner = rig.add_user()
    rig.add_worker("w", owner, env=env)
    rig.add_worker("other", owner)
    rig.cli("run", "other", "spend", "tag=large", "bytes=3000000")


def reach_the_quota(rig):
    rig.cli(
        "relay",
        "token",
        "quota",
        "--dir",
        rig.dir / "relay0",
        "oxford",
        "--storage",
        "2GiB" if CONTROL else "2MiB",
    )
    time.sleep(12)


def collect(rig):
    stop(rig)
    done = rig.job("fetch", "w/FC1", "--out", "out", "--wait", "15s")
    need(
        rig.intact("FC1", "out"),
        f"with the worker off and its mirror up, the finished job is {done.get('state')}: {done.get('error') or done.get('waiting')}",
    )
