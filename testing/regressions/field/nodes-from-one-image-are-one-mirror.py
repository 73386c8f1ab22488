"""Three nodes are made from one machine image, in which the relay had been started once and had served nobody."""

from steps import *


def restart(rig, index):
    node = rig.processes.pop(f"relay{index}")
    node.terminate()
    node.wait()
    rig.start_relay(index)
    time.sleep(4)


def case_a_relay_made_from_one_image_still_runs_a_key_once():
    rig = Rig(relays=3)
    urls, rig.urls = rig.urls, rig.urls[:1]
    rig.start_relay(0)
    time.sleep(1)
    rig.kill("relay0")
    rig.urls = urls
    if not os.environ.get("CONTROL"):
        for index in (1, 2):
            subprocess.run(["cp", "-a", rig.dir / "relay0", rig.dir / f"relay{index}"], check=True)
    try:
        rig.__enter__()
    except SystemExit:
        return "a cloned node refuses to start"
    with contextlib.ExitStack() as stack:
        stack.push(rig)
        time.sleep(4)
        if any(node.poll() is not None for node in rig.processes.values()):
            return "a cloned node refuses to run"
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        # The host restarts its nodes in turn, as for an upgrade.
        for index in range(3):
            restart(rig, index)
            rig.cli("run", "w", "spend", f"tag=between{index}", "--wait", "30s")
        done = rig.job("run", "w", "reagent", "tag=cell", "bytes=300000", "--key", "cell", "--wait", "30s")
        need(done["state"] == "succeeded", f"the job is {done['state']}")
        time.sleep(12)
        health = [
            line.split("; ")[-1]
            for line in rig.cli("doctor", ok=False).stdout.splitlines()
            if "mirrors" in line
        ]
        # One node is restarted, and one disk is lost: the worker's. All three nodes are up for its recovery.
        rig.kill("w")
        restart(rig, 0)
        lose_the_workers_disk(rig)
        again = rig.job(
            "run", "w", "reagent", "tag=cell", "bytes=300000", "--key", "cell", "--wait", "30s", user="laptop"
        )
        need(
            rig.starts()["cell"] == 1 and again["job"] == done["job"],
            f"the key ran {rig.starts()['cell']} times, although doctor had said {health[:1]}",
        )


main(globals())
