"""Ada leaves a cancel of FC1, which a colleague has spent. A third user's `--leave` with an input was cut short (Ctrl-C), so the
worker holds its announcement until that request's deadline. CONTROL=1 lets that upload finish."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def scene(rig):
    rig.add_worker("w", rig.add_user(), tasks=shell_task("count", 'wc -c "$1"', "reads"))
    rig.add_colleague("ada"), rig.add_colleague("carl")
    second_machine(rig, of="ada")
    rig.cli("run", "w", "reagent", "tag=run", "--key", "FC1")
    line = Line(rig, bytes_per_s=0 if CONTROL else 300_000)
    rig.add_user("carl", urls=line.urls)
    for home in ("ada", "laptop", "carl"):
        rig.cli("run", "w", "spend", "tag=warm", user=home)
    stop(rig)
    (rig.dir / "reads").write_bytes(os.urandom(30_000_000))
    upload = rig.spawn("upload", "submit", "w", "count", "reads=reads", "--leave", user="carl")
    until(lambda: line.sent["up"] > 600_000, "the upload")
    CONTROL or upload.send_signal(signal.SIGINT)
    upload.wait()
    cancel = rig.job("cancel", "w/FC1", "--leave", user="laptop")
    need(cancel["rc"] == 14 and cancel["cancel_left"], f"set-up: {cancel}")
    start(rig)
    time.sleep(4)
    return cancel


def case_the_cancel_is_answered():
    with Rig() as rig:
        cancel = scene(rig)
        said = rig.job("wait", cancel["job"], "--wait", "30s", user="laptop")
        need(
            said["state"] == "conflict",
            f"30 s after the worker's return it is {said['state']}: {said['waiting']}",
        )


def case_a_later_analysis_runs():
    with Rig() as rig:
        scene(rig)
        rig.cli("submit", "w", "spend", "tag=analysis", "seconds=10", "--key", "FC1", user="ada")
        time.sleep(3)
        rig.cli("run", "w", "spend", "tag=other", user="laptop")
        job = rig.job("wait", "w/FC1", "--wait", "30s", user="ada")
        need(job["state"] == "succeeded", f"it is {job['state']}, started {job['started']}: {job['note']}")


main(globals())
