"""A worker's disk is slow to list `blobs` as it starts. Meanwhile it accepts a left reagent with an input of 1 MB."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
USE = shell_task("use", 'wc -c < "$1"', "reads", more="require_key = true")
BIG = shell_task("big", "true", more='reserve = "500MiB"')


def case_an_accepted_job_keeps_its_inputs():
    if not shutil.which("strace"):
        sys.exit(77)
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user(), tasks=USE + BIG, under=rig.small_disk(300))
        folder = rig.folders["w"]
        rig.cli("run", "w", "spend", "tag=warm")
        rig.cli("worker", "pause", "--dir", folder, "--task", "use")
        stop(rig)
        (rig.dir / "reads").write_bytes(os.urandom(1_000_000))
        rig.cli("submit", "w", "use", "reads=reads", "--key", "FC1", "--leave")
        slow = f"inject=getdents64:delay_enter={'1us' if CONTROL else '1500ms'}"
        trace = [
            "strace",
            "-f",
            "-o",
            "/dev/null",
            "-P",
            folder / "blobs",
            "-e",
            "trace=getdents64",
            "-e",
            slow,
        ]
        rig.processes["w"] = subprocess.Popen(
            [*trace, BINARY, "worker", "run", "--dir", folder],
            env=rig.env("alice"),
            stderr=subprocess.DEVNULL,
        )
        until(lambda: rig.job("status", "w/FC1").get("state") == "accepted", "the receipt", 60)
        time.sleep(5)
        # Any job that waits for room takes that of abandoned uploads. So do 7 days.
        rig.cli("submit", "w", "big", "--key", "B")
        time.sleep(4)
        rig.cli("cancel", "w/B", ok=False)
        rig.cli("worker", "resume", "--dir", folder)
        job = rig.job("wait", "w/FC1", "--wait", "40s")
        need(
            job["state"] == "succeeded",
            f"it was accepted with its inputs, and is {job['state']}: {job['note'] or job['waiting']}",
        )


main(globals())
