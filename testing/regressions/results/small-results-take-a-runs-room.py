"""A sweep of small results runs beside a run that has a `reserve`. CONTROL=1 makes each result just too large to travel inline."""

from steps import *


def case_a_sweep_of_small_results_leaves_a_run_its_reserve():
    with Rig() as rig:
        script = f"set -e; echo run >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.1; done; head -c 180000000 /dev/urandom > run.bcl"
        tasks = shell_task("cycles", script, more='require_key = true\nreserve = "200MiB"')
        tasks += shell_task(
            "qc", f"head -c {100_000 if os.environ.get('CONTROL') == '1' else 90_000} /dev/urandom > qc.bin"
        )
        disk = rig.small_disk(300)
        rig.add_worker("w", rig.add_user(), under=disk, tasks=tasks)
        rig.add_colleague("bob")
        rig.job("submit", "w", "cycles", "--key", "R", user="bob")
        until(rig.starts, "the start")
        rig.cli(
            "batch",
            rig.sheet(["worker,task,key"] + [f"w,qc,K{row}" for row in range(1800)]),
            "--wait",
            "40s",
            ok=False,
        )
        free = shutil.disk_usage(disk).free >> 20
        (rig.lab / "go").touch()  # The instrument delivers.
        job = rig.job("wait", "w/R", "--wait", "10s", user="bob")
        subprocess.run(["mount", "-o", "remount,size=1000m", disk], check=True)
        job = rig.job("wait", "w/R", "--wait", "40s", user="bob")
        need(
            job["state"] == "succeeded",
            f"bob's run had 200 MiB reserved, {free} MiB were free, and it is {job['state']}: {job['stderr']!r}",
        )


if __name__ == "__main__":
    main(globals())
