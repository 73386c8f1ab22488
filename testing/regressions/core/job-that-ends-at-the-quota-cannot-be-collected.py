"""The institute is at its `--storage`. A worker is then switched off, and a user collects a small keyed result from the mirrors."""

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


def case_a_job_that_ends_at_the_quota():
    with Rig() as rig:
        institute(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "bytes=2000", "seconds=16", "--key", "FC1")
        reach_the_quota(rig)
        until(lambda: "Succeeded" in (rig.dir / "w.err").read_text(), "the job's end")
        time.sleep(20)
        collect(rig)


main(globals())
