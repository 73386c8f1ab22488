"""One flipped bit in a small result does not let `worker retire` and the all-clear give up the last sound copy.
CONTROL=1 flips none."""

from chores import *

# With more, two nodes may each be the witness of some, and `retire` then makes third copies.
KEYS = ["FC1"]


def place_in_a_result(rig):
    """A file and an offset amid 20 kB that just one other node has, and that node."""
    folders = [rig.dir / f"relay{node}/mirror/journals" for node in range(3)]
    stores = [{it: it.read_bytes() for it in folder.rglob("*") if it.is_file()} for folder in folders]
    holders = lambda part: {node for node in range(3) if any(part in it for it in stores[node].values())}
    for node, store in enumerate(stores):
        for path, data in store.items():
            for at in range(10_000, len(data.rstrip(b"\0")) - 11_000, 10_000):
                found = [holders(data[it : it + 32]) for it in (at - 10_000, at, at + 10_000)]
                if all(len(it) == 2 for it in found):
                    return path, at, min(found[1] - {node})
    raise SetUpMissed("every node has every result")


def case_a_worker_is_retired_and_a_nodes_disk_is_replaced():
    with site() as rig:
        time.sleep(3)
        for key in KEYS:
            rig.cli("submit", "w", "reagent", f"tag={key}", "bytes=80000", "--key", key)
            until(lambda key=key: rig.job("status", f"w/{key}").get("state") == "succeeded", "the run")
        time.sleep(12)
        path, at, sound = place_in_a_result(rig)
        if not CONTROL:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        if rig.cli("worker", "retire", "--dir", "w", ok=False).returncode:
            return "retire refuses"
        rig.off("w", reboot=True), remove_the_workers_folders(rig)
        until(lambda: is_all_clear(rig), "the all-clear", 60)
        replace_disk(rig, sound), time.sleep(30)
        rig.cli("worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
        start_and_lead(rig, "w")
        fetch = lambda key: rig.job("fetch", f"w/{key}", "--out", key, "--wait", "10s", user="laptop")
        got = {key: fetch(key) for key in KEYS}
        lost = [it.get("error") or it for key, it in got.items() if not rig.intact(key, key)]
        need(not lost, f"every step reported success, and the result is gone: {lost[:1]}")


main(globals())
