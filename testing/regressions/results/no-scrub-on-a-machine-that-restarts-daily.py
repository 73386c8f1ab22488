"""Rot in a worker's copy, on a workstation that is switched off each night. CONTROL=1 leaves it on."""

from steps import *


def case_a_worker_that_restarts_daily_still_reads_and_repairs_its_results():
    with Rig() as rig:
        env = fake_clock(rig)
        rig.add_worker("w", rig.add_user(), env=env)
        rig.job("run", "w", "reagent", "tag=run", "bytes=3000000", "--key", "K")
        path = max((rig.folders["w"] / "blobs").iterdir(), key=lambda path: path.stat().st_size)
        with open(path, "r+b") as file:
            file.seek(1_500_000)
            file.write(b"rot" * 100)
        for day in range(6):
            for hour in (4, 8, 12, 16, 20):
                set_clock(rig, f"+{day * 24 + hour}h")
                rig.cli("worker", "status", "--dir", rig.folders["w"], ok=False)
                time.sleep(0.7)
            if os.environ.get("CONTROL") != "1":
                stop(rig)
                set_clock(rig, f"+{day * 24 + 24}h")
                rig.start_worker("w", env)
            until(
                lambda: "leading" in rig.cli("worker", "status", "--dir", rig.folders["w"], ok=False).stdout,
                "the worker",
            )
            time.sleep(1)
        time.sleep(5)
        empty_node(rig, 0)  # Six days after the rot, the mirror's disk is replaced.
        time.sleep(10)
        job = rig.job("fetch", "w/K", "--out", "out", "--wait", "25s")
        need(
            rig.intact("run", "out"),
            f"the rot was not repaired in six days, and the result is lost with the mirror's disk: {job.get('error')}",
        )


if __name__ == "__main__":
    main(globals())
