"""A home that has seen an outcome fetches it later, with the worker off. CONTROL=1 restarts the nodes instead of replacing their disks."""

from steps import *


def is_level(rig, old):
    status = json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)
    mirrors = status["journal"]["mirrors"]
    is_ready = len(mirrors) == 3 and all(
        (it["role"], it["state"], it["lag"]) == ("member", "answering", 0) for it in mirrors
    )
    return (
        is_ready
        and not status["short_of_copies"]
        and {it["address"] for it in mirrors} != old
        and {it["address"] for it in mirrors}
    )


def case_a_result_is_collected_from_the_present_mirrors_while_its_worker_is_off():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.job(
            "run", "w", "reagent", "tag=run", "bytes=5000000", "--key", "K"
        )  # No --out: she will fetch it later.
        for index in range(3):  # One at a time, as docs/hosting.md says.
            until(lambda: is_level(rig, None), "level mirrors", 60)
            old = is_level(rig, None)
            if os.environ.get("CONTROL") == "1":
                old = rig.kill(f"relay{index}")
                rig.start_relay(index)
            else:
                empty_node(rig, index)
            until(lambda: is_level(rig, old), "the new member", 60)
            time.sleep(2)
        stop(rig)
        job = rig.job("fetch", "w/K", "--out", "out", "--wait", "30s")
        (rig.dir / "laptop").mkdir(mode=0o700)
        shutil.copy2(rig.dir / "alice/identity", rig.dir / "laptop/identity")
        rig.add_user("laptop")
        rig.job("fetch", rig.addresses["w"] + "/K", "--out", "other", "--wait", "20s", user="laptop")
        need(
            rig.intact("run", "out"),
            f"all three mirrors are up, and her fetch ends {job.get('error', {}).get('code')!r}; a new home gets it: {rig.intact('run', 'other')}",
        )


if __name__ == "__main__":
    main(globals())
