"""A worker moves to the lab's own mirrors. Later the host replaces the relay's disks by the guide. Later still, the worker's
folder is restored from a backup that is older than the move. The lab's three mirrors are up and intact throughout."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def status(rig):
    done = rig.cli("worker", "status", "--dir", rig.folders["w"], "--json", ok=False)
    return json.loads(done.stdout) if done.returncode == 0 else {"state": None, "journal": {"mirrors": []}}


def is_level_on(rig, own):
    said = status(rig)
    rows = {(row["address"], row["role"], row["state"], row["lag"]) for row in said["journal"]["mirrors"]}
    return rows == {(address, "member", "answering", 0) for address in own} and said["short_of_copies"] == 0


def next_disk_can_go(rig, index):
    return json.loads(rig.cli("relay", "status", "--dir", rig.dir / f"relay{index}", "--json").stdout)[
        "all_clear"
    ]


def case_a_restored_worker_does_not_repeat_what_its_own_mirrors_hold():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        folder = rig.folders["w"]
        rig.add_colleague("bob")
        subprocess.run(["cp", "-a", folder, rig.dir / "backup"], capture_output=True)

        own = []
        for name in ("m0", "m1", "m2"):
            rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
            until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
            own.append((rig.dir / f"{name}.out").read_text().split()[0])
        rig.cli(
            "worker", "mirrors", "--dir", folder, *[word for address in own for word in ("--use", address)]
        )
        until(lambda: is_level_on(rig, own), "the move")
        first = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        need(first["state"] == "succeeded", "set-up")

        for index in () if CONTROL else range(3):
            rig.kill(f"relay{index}")
            shutil.rmtree(rig.dir / f"relay{index}")
            rig.start_relay(index)
            time.sleep(3)
            until(
                lambda: all(next_disk_can_go(rig, each) for each in range(3)) and is_level_on(rig, own),
                "the next disk can go",
            )

        rig.kill("w")
        time.sleep(1)
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        rig.start_worker("w")
        time.sleep(5)

        (rig.dir / "laptop").mkdir(mode=0o700)
        for name in ("identity", "relays.json"):
            shutil.copy2(rig.dir / "alice" / name, rig.dir / "laptop" / name)
        rig.cli("add", "w", rig.addresses["w"], user="laptop", ok=False)
        again = rig.cli(
            "run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s", user="laptop", ok=False
        )
        need(
            rig.starts()["FC1"] == 1,
            f"the reagent was used {rig.starts()['FC1']} times; the repeat exited with {again.returncode}",
        )


main(globals())
