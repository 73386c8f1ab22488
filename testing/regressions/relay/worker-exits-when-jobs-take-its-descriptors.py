"""A worker has more slots than its limit on open files allows. While its starts wait for a descriptor, more jobs arrive."""

from rig import *

SLOTS = 128


def case_a_worker_whose_jobs_take_all_its_descriptors_keeps_running():
    with Rig() as rig:
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task("nap", "sleep 15") + shell_task("sum", "md5sum < $1", "file"),
        )
        rig.kill("w")
        config, limit = rig.folders["w"] / "worker.toml", 1024 if os.environ.get("CONTROL") else 128
        config.write_text(f"slots = {SLOTS}\n" + config.read_text())
        with open(rig.dir / "w.err", "ab") as log:
            worker = rig.processes["w"] = subprocess.Popen(
                ["prlimit", f"--nofile={limit}:{limit}", BINARY, "worker", "run", "--dir", rig.folders["w"]],
                stderr=log,
            )
        for row in range(750):
            (rig.dir / f"input{row}").write_bytes(os.urandom(90_000))
        rig.cli("run", "w", "spend", "tag=first", "--wait", "30s")
        naps = rig.spawn(
            "naps",
            "batch",
            rig.sheet(["worker,task,key"] + [f"w,nap,K{row}" for row in range(SLOTS)], "naps.csv"),
            "--wait",
            "90s",
        )
        time.sleep(3)
        sums = rig.spawn(
            "sums",
            "batch",
            rig.sheet(["worker,task,file"] + [f"w,sum,input{row}" for row in range(750)]),
            "--wait",
            "90s",
        )
        until(lambda: worker.poll() is not None or None not in (naps.poll(), sums.poll()), "the jobs", 100)
        if worker.poll() is not None:
            time.sleep(15)
        need(
            worker.poll() is None,
            f"the worker exited with {worker.returncode}: {(rig.dir / 'w.err').read_text().splitlines()[-1]}",
        )
        need(
            (naps.returncode, sums.returncode) == (0, 0),
            f"the sheets exited with {naps.returncode} and {sums.returncode}",
        )


main(globals())
