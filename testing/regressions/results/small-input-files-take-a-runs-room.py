"""Inputs of many small files are unpacked into room that a running job was promised. CONTROL=1 sends the same bytes in one file."""

from steps import *


def case_inputs_of_many_small_files_leave_a_run_its_reserve():
    with Rig() as rig:
        script = f"set -e; echo run >> {rig.counter}; for i in $(seq 100); do sleep 0.2; head -c 1000000 /dev/urandom > $i.bcl; done"
        tasks = shell_task("cycles", script, more='require_key = true\nreserve = "120MiB"')
        rig.add_worker(
            "w",
            rig.add_user(),
            under=rig.small_disk(300),
            tasks=tasks + shell_task("count", 'ls "$1" | wc -l; sleep 25', "reads"),
        )
        rig.add_colleague("bob")
        (rig.dir / "reads").mkdir()
        count, size = (1, 5_500_000) if os.environ.get("CONTROL") == "1" else (55_000, 100)
        for name in range(count):
            (rig.dir / "reads" / str(name)).write_bytes(os.urandom(size))
        rig.job("submit", "w", "cycles", "--key", "R", user="bob")
        until(rig.starts, "the start")
        rig.spawn("upload", "run", "w", "count", "reads=reads")
        job = rig.job("wait", "w/R", "--wait", "70s", user="bob")
        rig.job("cancel", rig.cli("jobs", "--json").stdout.split('"job"')[1].split('"')[1], "--wait", "15s")
        need(
            job["state"] == "succeeded",
            f"bob's run wrote under 100 of its reserved 120 MiB, and is {job['state']}: {job['stderr']!r}",
        )


if __name__ == "__main__":
    main(globals())
