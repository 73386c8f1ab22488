"""64 steps each need nearly all of their worker's disk, or 63 with CONTROL=1. A later step takes 1 MB."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_waiting_step_holds_up_no_other():
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice)
        rig.add_worker(
            "v", alice, under=rig.small_disk(100), tasks=shell_task("use", 'wc -c < "$1"', "reads")
        )
        rig.cli("run", "w", "spend", "tag=big", "bytes=50000000", "--key", "big")
        rig.cli("run", "w", "spend", "tag=small", "bytes=1000000", "--key", "small")
        for index in range(63 if CONTROL else 64):
            rig.cli("submit", "v", "use", "reads=sealrun://w/big/data.bin", "--key", f"B{index}")
        time.sleep(2)
        job = rig.job("run", "v", "use", "reads=sealrun://w/small/data.bin", "--key", "S", "--wait", "20s")
        need(
            job["state"] == "succeeded",
            f"on an idle worker, the small step is {job['state']}: {job['waiting']}",
        )


main(globals())
