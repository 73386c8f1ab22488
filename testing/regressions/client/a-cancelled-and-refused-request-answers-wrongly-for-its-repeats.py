"""What a cancelled request's refusal says of repeats is true, and it hides no job with its key.

CONTROL=1 gives the first case a key, and leaves out the second case's cancel.
"""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def refusal(rig, work, cancels=True):
    rig.cli("run", "w", "spend", "tag=earlier")
    stop(rig)
    job = rig.job("run", *work, "--ttl", "3s", "--wait", "1s")["job"]
    if cancels:
        rig.job("cancel", job, "--wait", "1s")
    time.sleep(5)
    start(rig)
    done = rig.cli("wait", job, ok=False)
    expect_set_up(done.returncode == 13, "the request was not refused")
    return done.stderr


def case_a_repeat_without_a_key_is_said_to_send_nothing():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        work = ["w", "spend", "tag=S1", *(["--key", "S1"] if CONTROL else [])]
        said = refusal(rig, work)
        rig.cli("run", *work, ok=False)
        is_promised = "does not send it again" in said
        need(
            not (is_promised and rig.starts()["S1"]), f"it said {said.splitlines()[-1]!r}, and the repeat ran"
        )


def case_the_key_has_since_run_from_another_machine():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        shutil.copytree(rig.dir / "alice", rig.dir / "laptop")
        work = ["w", "reagent", "tag=FC1", "--key", "FC1"]
        refusal(rig, work, cancels=not CONTROL)
        ran = rig.job("run", *work, user="laptop")
        sheet = rig.sheet(["worker,task,key,tag", "w,reagent,FC1,FC1"])
        row = json.loads(rig.cli("batch", sheet, ok=False).stdout)
        for got in row, rig.job("run", *work):
            need(
                got["job"] == ran["job"],
                f"FC1 has run, and its key gives {got['state']}, started={got['started']}",
            )


main(globals())
