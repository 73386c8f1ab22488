"""A backup from before a worker's first start is unpacked over its folder, after `require_key` was confirmed. As in releases
up to 0.3.0, it has no `worker.toml.applied`. CONTROL=1 empties the folder first."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_key_runs_once():
    with Rig() as rig:
        folder = rig.folders["w"] = rig.dir / "w"
        made = rig.cli("worker", "init", "--dir", folder, *rig.relay_flags(None), "--owner", rig.add_user())
        rig.addresses["w"] = made.stdout.strip()
        with open(folder / "worker.toml", "a") as config:
            config.write(rig.counted_tasks())
        subprocess.run(["tar", "cf", "backup.tar", "--exclude=*.applied", "w"], cwd=rig.dir, check=True)
        start(rig), rig.cli("add", "w", rig.addresses["w"])
        change_tasks(rig, 'max_output = "3GiB"', 'max_output = "3GiB"\nrequire_key = true'), stop(rig)
        CONTROL and shutil.rmtree(folder)
        subprocess.run(["tar", "xf", "backup.tar"], cwd=rig.dir, check=True)
        start(rig), rig.add_colleague("bob")
        for user in ("alice", "bob"):
            rig.job("run", "w", "spend", "tag=FC1", "--key", "FC1", "--wait", "60s", user=user)
        need(rig.starts()["FC1"] == 1, f"FC1 ran {rig.starts()['FC1']} times")


main(globals())
