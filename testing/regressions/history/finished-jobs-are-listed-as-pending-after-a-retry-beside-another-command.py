"""One terminal gives `--retry-failed` for a sheet that has wholly succeeded, while another runs sheets in the same home.

The line to the relay has a round trip of 0.2 s, which only widens the race. CONTROL=1 leaves the other terminal idle.
"""

from steps import *


def sheet(rig, name, count):
    return rig.sheet(["worker,task,key", *(f"w,noop,{name}{row}" for row in range(count))], f"{name}.csv")


def listed_as_open(rig):
    jobs = json.loads(rig.cli("jobs", "--open", "--json").stdout)
    return [(job["key"], job["state"], job["started"]) for job in jobs if job["key"].startswith("A")]


def case_a_job_that_the_home_saw_succeed_is_never_listed_as_pending():
    with Rig() as rig:
        rig.add_worker(
            "w", rig.add_user(urls=Line(rig, rtt_s=0.2).urls), tasks=shell_task("noop", "seq 1000")
        )
        rig.cli("batch", plate := sheet(rig, "A", 1500))
        is_done = threading.Event()

        def other_terminal():
            for turn in range(0 if os.environ.get("CONTROL") else 1000):
                if not is_done.is_set():
                    rig.cli("batch", sheet(rig, f"B{turn}x", 80))

        (other := threading.Thread(target=other_terminal)).start()
        try:
            for _ in range(12):
                rig.cli("batch", plate, "--retry-failed")
                if listed_as_open(rig):
                    break
        finally:
            is_done.set(), other.join()
        rig.cli("batch", plate), rig.cli("repair")
        jobs = listed_as_open(rig)
        need(not jobs, f"every row has succeeded, but even after `repair` {len(jobs)} are open: {jobs[:2]}")


main(globals())
