"""An administrator pastes one address twice into `worker mirrors --use`, gets an error, and leaves it for another day."""

from steps import *


def case_a_refused_list_of_mirrors_changes_nothing():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        for index in range(3):
            rig.spawn(f"mirror{index}", "mirror", "--dir", rig.dir / f"mirror{index}", "--relay", rig.urls[0])
        printed = [rig.dir / f"mirror{index}.out" for index in range(3)]
        until(lambda: all(file.read_text().strip() for file in printed), "the mirrors' addresses")
        first, second, third = (file.read_text().split()[0] for file in printed)
        addresses = (first, second, third if os.environ.get("CONTROL") else second)
        rig.cli(
            "worker",
            "mirrors",
            "--dir",
            rig.folders["w"],
            *(word for address in addresses for word in ("--use", address)),
            ok=False,
        )
        rig.cli("run", "w", "spend", "tag=meanwhile", "--wait", "20s")
        stop(rig)
        rig.start_worker("w")
        job = rig.job("run", "w", "spend", "tag=later", "--wait", "20s")
        need(
            job["state"] == "succeeded",
            f"after a restart the job is {job['state']}; the worker exited with {rig.processes['w'].poll()}, "
            f"saying {(rig.dir / 'w.err').read_text().splitlines()[-1][-70:]!r}",
        )


main(globals())
