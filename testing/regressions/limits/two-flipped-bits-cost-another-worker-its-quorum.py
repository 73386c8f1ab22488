"""One bit flips in a worker's small results on each of two nodes. Another worker, which is off, loses nothing by
that. CONTROL=1 flips only one."""

from chores import *


def flip_a_bit_amid_the_records(rig, node):
    logs = (rig.dir / f"relay{node}/mirror/journals").glob("*.log")
    size, path = max((len(it.read_bytes().rstrip(b"\0")), it) for it in logs)
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, size // 2)[0] ^ 1]), size // 2)


def case_a_worker_is_untouched_by_rot_in_anothers_results():
    with site(workers=("w", "v")) as rig:
        rig.off("w", reboot=True)
        for index in range(12):
            rig.cli("run", "v", "spend", f"tag={index}", "bytes=80000")
        rig.off("v"), time.sleep(2)
        _, *holders = sorted(range(3), key=lambda node: metric(rig.ports[node], "mirror_live_bytes"))
        for node in holders[: 1 if CONTROL else 2]:
            flip_a_bit_amid_the_records(rig, node)
        # A restart reads what the daily scrub would.
        for node in holders:
            rig.off(f"relay{node}"), rig.start_relay(node)
        start_and_lead(rig, "w")
        job = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "10s")
        need(job.get("state") == "succeeded", f"the other worker's reagent is {job.get('state')}")


main(globals())
