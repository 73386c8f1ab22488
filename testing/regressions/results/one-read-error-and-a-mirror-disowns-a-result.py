"""A holder's disk gives a passing read error while the worker is off. CONTROL=1 leaves the error out."""

from steps import *


def case_a_mirror_serves_a_result_again_once_a_read_error_has_passed():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.job("run", "w", "reagent", "tag=run", "bytes=3000000", "--key", "K")
        time.sleep(2)
        stop(rig)
        copies = [
            (index, path)
            for index in range(3)
            for path in (rig.dir / f"relay{index}/mirror/blobs").rglob("*")
            if path.stat().st_size > 2e6
        ]
        for index, _ in copies[1:2]:
            rig.kill(f"relay{index}")  # Most mirrors are still up.
        index, path = copies[0]
        if os.environ.get("CONTROL") != "1":
            inject = (
                f"strace -f -qq -o /dev/null -P {path} -e trace=pread64 -e inject=pread64:error=EIO:when=1 -p"
            )
            rig.processes["strace"] = subprocess.Popen(
                [*inject.split(), str(rig.processes[f"relay{index}"].pid)]
            )
            time.sleep(1)
            rig.job("fetch", "w/K", "--out", "out", "--wait", "2s")
            tracer = rig.processes.pop("strace")
            tracer.terminate()
            tracer.wait()
        job = rig.job("fetch", "w/K", "--out", "out", "--wait", "45s")
        is_served = rig.intact("run", "out")
        rig.kill(f"relay{index}")
        rig.start_relay(index)
        rig.job("fetch", "w/K", "--out", "out", "--wait", "15s")
        need(
            is_served,
            f"45 s after the error passed, the fetch ends {job.get('error', {}).get('code')!r}; after a restart of that node it works: {rig.intact('run', 'out')}",
        )


if __name__ == "__main__":
    main(globals())
