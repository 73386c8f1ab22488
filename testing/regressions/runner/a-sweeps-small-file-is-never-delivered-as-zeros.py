"""A disk drops the write of one job in a sweep, whose small result the shim packs. The task itself takes the error."""

from volumes import *

ROWS, HIT = 200, 150


def case_a_sweep():
    with Rig() as rig:
        pool, disk = thin_disk(rig)
        # The job must be over within a second, so it has little to fill.
        sh(f"fallocate -l {shutil.disk_usage(pool).free - (40 << 20)} {pool}/ballast")
        script = f"""exec 2>/dev/null; [ $1 = {HIT} ] || exec seq 9000 >reads
            sync -f .; cat /dev/zero >{pool}/filler
            # Blocks that earlier jobs have freed still have room in the pool.
            while seq 9000 >reads && sync reads; do mv reads spent$((i += 1)); done
            dd if=reads iflag=nocache count=0; rm -f {pool}/filler spent*"""
        command = json.dumps(["sh", "-c", script, "sh", "{n}"])
        task = f'[tasks.count]\ncommand = {command}\nparams.n.type = "int"\nreserve = "1MiB"\n'
        rig.add_worker("w", rig.add_user(), under=disk, tasks=task)
        rig.kill("w")
        settings, journal = disk / "w/worker.toml", disk / "w/journal"
        settings.write_text(f"slots = 1\n{settings.read_text()}")
        # So that the fault misses the journal.
        sh(f"cp -a {journal} {rig.dir}/journal && mount --bind {rig.dir}/journal {journal}")
        rig.mounts.insert(0, journal)
        rig.start_worker("w")

        sheet = rig.sheet(["worker,task,key,n", *(f"w,count,K{n}x,{n}" for n in range(ROWS))])
        jobs = map(json.loads, rig.cli("batch", sheet, "--out", "got", ok=False).stdout.splitlines())
        states = {job["key"]: job["state"] for job in jobs}
        need(len(states) == ROWS, f"{len(states)} outcomes")
        whole = "".join(f"{n}\n" for n in range(1, 9001)).encode()
        for key in (key for key, state in states.items() if state == "succeeded"):
            (reads,) = (rig.dir / "got").glob(f"**/{key}/reads")
            need(reads.read_bytes() == whole, f"{key} succeeded, but its file is not what it wrote")
        others = {key: state for key, state in states.items() if state != "succeeded"}
        need(others == {f"K{HIT}x": "interrupted"}, f"{others}")


main(globals())
