"""A lab moves to its own mirrors, the host then replaces the relay's disks one at a time, and the worker's folder is restored from before the move."""

from moves import *


def case_a_restored_worker_runs_no_key_again_after_its_former_mirrors_got_new_disks():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        folder = rig.folders["w"]
        stop(rig)
        subprocess.run(["cp", "-a", folder, rig.dir / "backup"], check=True)
        start(rig)
        epoch = status(rig)["journal"]["epoch"]

        move_to(rig, ["old1", "old2", "old3"])
        if not os.environ.get("CONTROL"):
            for index in range(3):
                empty_node(rig, index)
                time.sleep(4)
        first = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        need(first["state"] == "succeeded", f"the first run: {first}")

        # The only fault. Every node and every mirror is up and intact.
        stop(rig)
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
