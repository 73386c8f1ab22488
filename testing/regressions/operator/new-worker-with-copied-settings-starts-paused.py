"""A second worker gets its tasks by `cp w/worker.toml* w2/`. CONTROL=1 copies worker.toml alone."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_new_worker_runs_a_reagent():
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner)
        rig.cli("run", "w", "spend", "tag=warm")
        made = rig.cli("worker", "init", "--dir", "w2", *rig.relay_flags(None), "--owner", owner)
        subprocess.run(f"cp w/worker.toml{'' if CONTROL else '*'} w2/", shell=True, cwd=rig.dir, check=True)
        rig.start_worker("w2"), rig.cli("add", "w2", made.stdout.strip())
        job = rig.job("run", "w2", "reagent", "tag=FC1", "--key", "FC1", "--wait", "12s")
        need(job["state"] == "succeeded", f"{job['state']}: {job['waiting']}")


main(globals())
