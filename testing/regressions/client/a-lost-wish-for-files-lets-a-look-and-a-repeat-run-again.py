"""A job with no key is asked for with `--out`, but the home does not keep that wish. A `status` then counts
as having seen it. With CONTROL=1 there is no `--leave`, and no synchronisation."""

from steps import *
from synchronised import CONTROL, date_alike, rsync

WORK = ("w", "spend", "tag=S1", "bytes=300000")


def look_and_repeat(rig, job, command):
    until(lambda: rig.job("status", job).get("state") == "succeeded", "the job's end", 60)
    rig.cli(*command, ok=False)
    need(rig.starts()["S1"] == 1, f"S1 started {rig.starts()['S1']} times")


def case_ctrl_c_before_the_job_is_left():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user()), rig.kill("relay0")
        command = ("run", *WORK, "--out", "out", *["--leave"] * (not CONTROL))
        run = rig.spawn("run", *command, "--json")
        until(lambda: "pending" in (rig.dir / "run.err").read_text(), "the request")
        run.send_signal(signal.SIGINT), run.wait(), rig.start_relay(0)
        rig.cli("resume", "--wait", "60s")
        look_and_repeat(rig, json.loads((rig.dir / "run.out").read_text())["job"], command)


def case_rsync_takes_the_wish_back():
    with Rig() as rig:
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        rig.add_worker("w", rig.add_user()), rig.cli("worker", "pause", "--dir", rig.folders["w"])
        job = rig.job("submit", *WORK)["job"]
        rsync(home, laptop)
        rig.cli("fetch", job, "--out", "out", "--wait", "100ms", ok=False)
        if not CONTROL:
            date_alike(laptop, home), rsync(laptop, home), rsync(home, laptop)
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        look_and_repeat(rig, job, ("run", *WORK, "--out", "out"))


main(globals())
