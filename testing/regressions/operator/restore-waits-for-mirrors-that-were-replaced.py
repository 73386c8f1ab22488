"""Two of a lab's own mirrors are replaced, one after the other, by the guide. The worker is then restored from an earlier backup."""

from mirrors import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_restored_worker_starts_when_its_present_mirrors_are_all_up():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        folder, own = rig.folders["w"], [mirror(rig, f"m{index}") for index in range(3)]
        use(rig, own)
        rig.cli("run", "w", "spend", "tag=first")
        subprocess.run(["cp", "-a", folder, rig.dir / "backup"], capture_output=True)
        for index in range(1 if CONTROL else 2):
            rig.kill(f"m{index}")
            shutil.rmtree(rig.dir / f"m{index}")
            own[index] = mirror(rig, f"m{index}")
            use(rig, own)

        rig.kill("w")
        time.sleep(1)
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        rig.start_worker("w")
        done, said = rig.cli("run", "w", "spend", "tag=second", "--wait", "60s", ok=False), status(rig)
        members = [row["state"] for row in said["journal"]["mirrors"] if row["role"] == "member"]
        need(
            done.returncode == 0,
            f"after a minute the worker is {said['state']}, waiting for {said['journal']['waiting_for']}; its members are {members}",
        )


main(globals())
