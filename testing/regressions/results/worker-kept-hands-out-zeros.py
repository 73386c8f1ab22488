"""An interrupted run's large output is being stored when the worker restarts. CONTROL=1 leaves that restart out."""

from steps import *


def descendants(pid):
    children = [
        int(child)
        for task in Path(f"/proc/{pid}/task").iterdir()
        for child in (task / "children").read_text().split()
    ]
    return children + [further for child in children for further in descendants(child)]


def case_what_worker_kept_copies_is_what_the_task_wrote():
    with Rig() as rig:
        small_relay(rig, 150)  # Only to hold the result on its way to the mirrors, as a slow line does.
        script = f"head -c 160000000 /dev/urandom | tee data.bin | md5sum > {rig.counter}.K.md5; touch {rig.lab}/written; sleep 100"
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task("sequence", script, more='require_key = true\nreserve = "1MiB"'),
        )
        rig.job("submit", "w", "sequence", "--key", "K")
        until((rig.lab / "written").exists, "the output")
        others = descendants(rig.processes["w"].pid)
        rig.kill("w")  # The machine goes down.
        for pid in others:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        start(rig)
        until(
            lambda: "mirrors" in (rig.job("status", "w/K").get("waiting") or ""),
            "the wait for the mirrors",
            60,
        )
        time.sleep(4)
        if os.environ.get("CONTROL") != "1":
            stop(rig)
            start(rig)
        subprocess.run(["mount", "-o", "remount,size=2000m", rig.dir / "disk"], check=True)
        job = rig.job("wait", "w/K", "--out", "out", "--wait", "40s")
        need(job["state"] == "interrupted" and rig.intact("K", "out"), f"the job is {job['state']}")
        time.sleep(2)
        listed = json.loads(
            rig.cli("worker", "kept", "--dir", rig.folders["w"], "--out", "rescued", "--json").stdout
        )
        for path in (rig.dir / "rescued").rglob("data.bin"):
            data = path.read_bytes()
            need(
                rig.intact("K", path.parent),
                f"`worker kept` lists {[(row['why'], row['bytes']) for row in listed]}, and copies a data.bin in which {data.count(0)} of {len(data)} bytes are zeros",
            )


if __name__ == "__main__":
    main(globals())
