"""A worker is restored from a backup that is older than its enrolment, and than the institute's token."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_restored_worker_that_is_given_the_new_token_stays_in_its_fleet():
    with Rig(relays=1) as rig:
        node = ["--dir", rig.dir / "relay0"]
        old = new = rig.cli("relay", "token", "create", *node, "lab").stdout.strip()
        time.sleep(0.5)
        rig.ca_flags = ["--token", old]
        rig.add_worker("w", rig.add_user())
        folder = rig.folders["w"]
        config = folder / "worker.toml"
        rig.cli("run", "w", "spend", "tag=first")
        subprocess.run(["cp", "-a", folder, rig.dir / "backup"], capture_output=True)

        if not CONTROL:
            new = rig.cli("relay", "token", "rotate", *node, "lab").stdout.strip()
            config.write_text(config.read_text().replace(old, new))
            rig.cli("worker", "reload", "--dir", folder)
            rig.cli("init", "--token", new)
            rig.cli("relay", "token", "revoke", *node, "lab", "--old")
            time.sleep(2)
        rig.cli("fleet", "init", "core")
        add_fleet_worker(rig, "other")
        enrol(rig, "first", "w")
        time.sleep(3)
        invite(rig, "bob")
        rig.cli("run", "other", "reagent", "tag=FC1", "--key", "FC1", user="bob")

        rig.kill("w")
        time.sleep(1)
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        rig.start_worker("w")
        time.sleep(2)
        if not CONTROL:  # the old token is refused
            config.write_text(config.read_text().replace(old, new))
            rig.cli("worker", "reload", "--dir", folder, ok=False)
        until(
            lambda: '"serving"' in rig.cli("worker", "status", "--dir", folder, "--json", ok=False).stdout,
            "the worker",
            60,
        )

        again = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        need(
            rig.starts()["FC1"] == 1,
            f"the fleet's key ran {rig.starts()['FC1']} times; the second job is {again['state']}",
        )


main(globals())
