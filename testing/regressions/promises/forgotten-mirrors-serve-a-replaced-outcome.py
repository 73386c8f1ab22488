from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_job_has_one_outcome_after_forgotten_nodes_return():
    """The worker's disk is lost while two nodes are down. They are forgotten, and return later with their disks."""
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        second_machine(rig), second_machine(rig, "third")
        job = rig.job("submit", "w", "reagent", "tag=FC1", "seconds=4", "--key", "FC1")["job"]
        until(lambda: rig.starts()["FC1"], "the start")
        time.sleep(1)
        rig.kill("relay2")
        time.sleep(16)
        for name in ("w", "relay0", "relay1"):
            rig.kill(name)
        shutil.rmtree(rig.folders["w"])
        rig.start_relay(2)
        for index in (0, 1):
            if TRIGGER:
                rig.cli("relay", "forget", "--dir", rig.dir / "relay2", rig.urls[index], ok=False)
            else:
                rig.start_relay(index)
        rig.cli("worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
        start(rig)
        first = rig.job("wait", "w/FC1", "--wait", "40s", user="laptop")
        time.sleep(12)
        stop(rig)
        if TRIGGER:
            rig.kill("relay2")
            rig.start_relay(0), rig.start_relay(1)
        time.sleep(5)
        second = rig.job("wait", "w/FC1", "--wait", "20s", user="third")
        need(
            second.get("outcome_digest") in (None, first["outcome_digest"]),
            f"job {job[:12]} is {first['state']} on one machine, and {second.get('state')} on another",
        )
        return f"{first['state']}, then {second.get('state') or second['error']['code']}"


main(globals())
