"""After `worker recover`, retained results come back into room that a started job was promised. CONTROL=1 only restarts the worker."""

from steps import *


def case_a_recovered_worker_counts_the_results_that_it_copies_back():
    with Rig() as rig:
        script = f"set -e; echo run >> {rig.counter}; for i in $(seq 160); do sleep 0.05; head -c 1000000 /dev/urandom > $i.bcl; done"
        disk = rig.small_disk(400)
        rig.add_worker(
            "w",
            rig.add_user(),
            under=disk,
            tasks=shell_task("cycles", script, more='require_key = true\nreserve = "170MiB"'),
        )
        for tag in "abc":
            rig.job("run", "w", "spend", f"tag={tag}", "bytes=90000000", "--key", tag)
        rig.job("submit", "w", "cycles", "--key", "R")
        until(
            lambda: "room on the worker's disk" in (rig.job("status", "w/R")["waiting"] or ""),
            "the job's wait for room",
        )
        if os.environ.get("CONTROL") == "1":
            rig.kill("w")
            start(rig)
        else:
            lose_the_workers_disk(rig)  # The new disk is as large as the old one.
        time.sleep(25)
        subprocess.run(["mount", "-o", "remount,size=1000m", disk], check=True)
        job = rig.job("wait", "w/R", "--wait", "60s")
        need(
            job["state"] == "succeeded",
            f"the run is {job['state']} with {len(job['files'])} of 160 files, and its key is spent: {job['stderr']!r}",
        )


if __name__ == "__main__":
    main(globals())
