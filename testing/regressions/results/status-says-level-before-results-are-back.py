"""The host replaces a disk by the guide, soon after a worker was rebuilt over a slow line. CONTROL=1 only restarts the worker."""

from steps import *


def is_level(rig):
    """The lab's word that a disk may go. The relay never gives its own for a worker with one mirror, so it need only be settled."""
    status = json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)
    return (
        all(rig.job("relay", "status", "--dir", rig.dir / f"relay{index}")["counted"] for index in range(2))
        and not status["short_of_copies"]
        and all((it["state"], it["lag"]) == ("answering", 0) for it in status["journal"]["mirrors"])
    )


def case_a_disk_that_is_replaced_by_the_guide_loses_no_result():
    with Rig(relays=2) as rig:
        line = Line(rig)
        rig.add_worker("w", rig.add_user(urls=line.urls), urls=line.urls)
        rig.job("run", "w", "reagent", "tag=run", "bytes=60000000", "--key", "K")
        holder = next(
            index
            for index in range(2)
            if sum(path.stat().st_size for path in rig.dir.glob(f"relay{index}/mirror/blobs/*/*")) > 5e7
        )
        line.bytes_per_s = 2e6
        rig.kill("w")
        if os.environ.get("CONTROL") != "1":
            shutil.rmtree(rig.folders["w"])
            rig.cli("worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
        start(rig)
        time.sleep(10)
        until(lambda: is_level(rig), "the guide's go-ahead", 60)
        empty_node(rig, holder)
        line.bytes_per_s = 0
        time.sleep(10)
        second_machine(rig)
        job = rig.job("fetch", "w/K", "--out", "out", "--wait", "25s", user="laptop")
        need(
            rig.intact("run", "out"),
            f"every check of the guide passed, and the result is gone: {job.get('error')}",
        )


if __name__ == "__main__":
    main(globals())
