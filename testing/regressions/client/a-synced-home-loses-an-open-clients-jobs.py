#!/usr/bin/env python3
"""A notebook keeps a client open. Its home is synchronised with a second machine, so a tool puts a newer outbox in place by renaming, as
rsync, Syncthing and Dropbox do. The two machines never write at the same time. The notebook then submits a job. It needs the Python package.

Right: that job is in the home, or the client refuses to go on, so that the home's guards stop a second run. The control synchronises before the client opens."""

from rig import *

try:
    import sealrun
except ImportError:
    print("no Python package")
    sys.exit(77)

CONTROL = os.environ.get("CONTROL") == "1"


def synchronise(rig):
    copy_live("rsync", "-a", f"{rig.dir}/alice/", rig.dir / "laptop")
    rig.cli("run", "w", "spend", "tag=elsewhere", user="laptop")
    copy_live("rsync", "-a", f"{rig.dir}/laptop/", rig.dir / "alice")


def attempt(submit, repeat):
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner), rig.add_worker("spare", owner)
        os.environ["SEALRUN_HOME"] = str(rig.dir / "alice")
        if CONTROL:
            synchronise(rig)
        with sealrun.Client() as client:
            client.run("w", "spend", {"tag": "warm"}, timeout=30)
            if not CONTROL:
                synchronise(rig)
            with contextlib.suppress(sealrun.Error):
                submit(client)
        is_listed = '"FC1"' in rig.cli("jobs", "--json").stdout
        done = rig.cli("run", *repeat, ok=False)
        time.sleep(4)
        need(
            rig.starts()["FC1"] <= 1,
            f"it started {rig.starts()['FC1']} times; listed: {is_listed}; the repeat exited {done.returncode}",
        )


def case_a_repeat_without_a_key_is_stopped():
    attempt(
        lambda it: it.submit("w", "spend", {"tag": "FC1", "seconds": "3"}, timeout=30),
        ["w", "spend", "tag=FC1", "seconds=3"],
    )


def case_a_reagents_key_is_kept_from_a_second_worker():
    attempt(
        lambda it: it.submit("w", "reagent", {"tag": "FC1"}, key="FC1", timeout=30),
        ["spare", "reagent", "tag=FC1", "--key", "FC1"],
    )


main(globals())
