"""One account runs two workers on a machine of up to 4 cores. `w` gets a sweep of a task that it knows to be short, while
the disk of `v` hangs, or while `v` is only busy. CONTROL=1 leaves the disk alone, and `v` idle."""

from outside import own_disk
from steps import *
from volumes import Volume

CONTROL = os.environ.get("CONTROL") == "1"
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])


def sheet(rig, worker, task, prefix, rows):
    return rig.sheet(
        ["worker,task,key"] + [f"{worker},{task},{prefix}{row}" for row in range(rows)], f"{prefix}.csv"
    )


def two_workers(rig, slots, rows, under=None):
    alice = rig.add_user()
    rig.add_worker("w", alice, tasks=shell_task("quick", f"echo quick >> {rig.counter}"))
    rig.add_worker("v", alice, under=under, tasks=shell_task("nap", f"echo nap >> {rig.counter}; sleep 0.05"))
    rig.cli("worker", "stop", "--dir", rig.folders["v"])
    config = rig.folders["v"] / "worker.toml"
    config.write_text(f"slots = {slots}\n" + config.read_text())
    rig.start_worker("v"), rig.add_colleague("bob", "v")
    rig.cli("batch", sheet(rig, "w", "quick", "warm", 20), "--wait", "30s")
    if rows:
        rig.spawn("load", "batch", sheet(rig, "v", "nap", "load", rows), "--wait", "90s", user="bob")
        until(lambda: rig.starts()["nap"] > 300, "the load")


def sweep(rig):
    began = time.monotonic()
    rig.cli("batch", sheet(rig, "w", "quick", "row", 20), "--wait", "30s", ok=False)
    started, took = rig.starts()["quick"] - 20, time.monotonic() - began
    need(started == 20, f"on the healthy, idle worker, {started} of 20 trivial jobs started in {took:.0f} s")
    return f"in {took:.1f} s"


def case_beside_a_worker_whose_disk_hangs():
    with Rig() as rig:
        disk = Volume(rig, "disk").path
        two_workers(rig, 16, 3000, disk)
        with contextlib.nullcontext() if CONTROL else own_disk.frozen(disk):
            return sweep(rig)


def case_beside_a_busy_worker():
    with Rig() as rig:
        two_workers(rig, 128, 0 if CONTROL else 12000)
        return sweep(rig)


main(globals())
