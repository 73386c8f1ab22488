"""The worker's disk runs out of inodes while a task prints. Needs root."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_status_says_why_a_job_waits_for_its_disk():
    with Rig() as rig:
        disk = rig.small_disk(400)
        subprocess.run(["mount", "-o", "remount,nr_inodes=1500", disk], check=True)
        script = f"touch {rig.lab}/began; until [ -e {rig.lab}/go ]; do sleep 0.1; done; seq 100000"
        rig.add_worker("w", rig.add_user(), under=disk, tasks=shell_task("report", script))
        rig.cli("submit", "w", "report", "--key", "R1")
        until((rig.lab / "began").exists, "the start")
        (disk / "other").mkdir()
        over = threading.Event()

        def fill():
            """The control takes the disk's bytes, and not its inodes."""
            count = 0
            while not over.is_set():
                try:
                    with open(disk / f"other/{0 if CONTROL else count}", "ab", 0) as file:
                        file.write(bytes(1 << 20 if CONTROL else 0))
                    count += 1
                except OSError:
                    time.sleep(0.002)

        (filling := threading.Thread(target=fill, daemon=True)).start()
        time.sleep(7)
        (rig.lab / "go").touch()
        time.sleep(10)
        job = rig.job("status", "w/R1")
        over.set()
        filling.join()
        shutil.rmtree(disk / "other")
        need(rig.job("wait", "w/R1", "--wait", "30s")["state"] == "succeeded", "it did not go on")
        need(
            job["state"] == "succeeded" or job.get("waiting"),
            f"blocked for 10 s, it was {job['state']} with waiting: {job.get('waiting')}",
        )


main(globals())
