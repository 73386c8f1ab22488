from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_mirror_that_found_damage_is_filled_before_it_counts():
    """Each node's disk is damaged in turn. Each notices, and the host waits until all is level. Then the worker's disk is lost."""
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        job = rig.job("run", "w", "reagent", "tag=FC1", "bytes=300000", "--key", "FC1")["job"]
        status = lambda: json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)
        for index in range(3):
            rig.kill(f"relay{index}")
            mirror = rig.dir / f"relay{index}/mirror"
            for folder in ("journals", "blobs") if TRIGGER else ("journals",):
                for path in (mirror / folder).rglob("*"):
                    if path.is_file() and path.stat().st_size > 4096:
                        with open(path, "r+b") as file:
                            file.seek(600), file.write(b"damage!!")
            rig.start_relay(index)
            until(lambda: list(mirror.glob("damaged-*")), "set-up: the mirror to notice")
            time.sleep(15)
            until(lambda: not status()["short_of_copies"], "the copies", 60)
        lose_the_workers_disk(rig)
        end = rig.job("fetch", job, "--out", "got", "--wait", "20s")
        need(rig.intact("FC1", "got"), f"the reagent's result is gone: {end.get('error', {}).get('code')}")


main(globals())
