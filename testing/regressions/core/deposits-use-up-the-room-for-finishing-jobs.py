"""A node's disk is short of space, and keeps room for finishing jobs. A user with many stored jobs rotates her key while a
colleague's reagent runs. CONTROL=1 leaves the rotation out."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_running_reagent_gets_its_outcome():
    with Rig() as rig:
        small_relay(rig, 400)
        wait = f"echo run >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.1; done; echo x > x"
        tasks = shell_task("cycles", wait, more="require_key = true") + shell_task(
            "count", 'wc -c < "$1"', "reads"
        )
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        rig.add_colleague("bob")
        (rig.dir / "reads").write_bytes(os.urandom(80_000))
        rig.cli(
            "batch", rig.sheet(["worker,task,key,reads"] + [f"w,count,K{row}x,reads" for row in range(600)])
        )
        rig.cli("submit", "w", "cycles", "--key", "FC1", user="bob")
        until(rig.starts, "the start")
        time.sleep(5)
        disk = rig.dir / "disk"
        with open(disk / "other", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - 100_000_000)
        time.sleep(12)
        if not CONTROL:
            rig.cli("rotate-key")
        time.sleep(10)
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/FC1", "--wait", "40s", user="bob")
        free = shutil.disk_usage(disk).free // 10**6
        need(job.get("state") == "succeeded", f"with {free} MB free on the node, it stays {job.get('state')}")
        return free


main(globals())
