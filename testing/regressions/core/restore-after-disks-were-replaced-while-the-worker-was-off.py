"""A lab moves to its own mirrors. While the worker is off, the host replaces the relay's disks by the guide.
The worker's folder is then restored from before the move."""

from moves import *


def is_all_clear(rig, index):
    return json.loads(rig.cli("relay", "status", "--dir", rig.dir / f"relay{index}", "--json").stdout)[
        "all_clear"
    ]


def case_a_restored_worker_runs_no_key_again_after_every_disk_was_replaced_in_its_absence():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        folder = rig.folders["w"]
        stop(rig)
        subprocess.run(["cp", "-a", folder, rig.dir / "backup"], check=True)
        start(rig)
        epoch = status(rig)["journal"]["epoch"]

        move_to(rig, ["old1", "old2", "old3"])
        first = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        need(first["state"] == "succeeded", f"the first run: {first}")

        stop(rig)
        for index in range(3):
            empty_node(rig, index)
            time.sleep(3)
            until(lambda: all(is_all_clear(rig, each) for each in range(3)), "the next disk can go", 60)
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        rig.start_worker("w")
        time.sleep(5)

        second_machine(rig)
        fetched = rig.job("status", "w/FC1", user="laptop")
        again = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s", user="bob")
        need(
            rig.starts()["FC1"] == 1 and fetched.get("job") == first["job"],
            f"the reagent ran {rig.starts()['FC1']} times (the colleague's command: {again.get('state')}); the first job is {fetched.get('state') or fetched['error']['code']}; "
            f"a new epoch began: {status(rig)['journal']['epoch'] != epoch}",
        )


main(globals())
