"""A reagent's result has 30,000 hard links to tiny files, and took almost none of its 100 MB disk. The control has 3,000."""

from steps import *

COUNT = 3000 if os.environ.get("CONTROL") == "1" else 30000


def case_a_task_that_fitted_runs_again_on_an_empty_disk():
    with Rig() as rig:
        code = (
            f"import os; open('a','w').write('ACGT'); [os.link('a', 'tile-%d' % n) for n in range({COUNT})]"
        )
        disk = rig.small_disk(100)
        task = shell_task("tiles", f'/usr/bin/python3 -c "{code}"', more="require_key = true")
        rig.add_worker("w", rig.add_user(), under=disk, tasks=task)
        first = rig.job("run", "w", "tiles", "--key", "FC1", "--wait", "30s")
        need(first["state"] == "succeeded", f"set-up: the first run is {first['state']}: {first.get('note')}")
        rig.job("run", "w", "tiles", "--key", "FC2", "--wait", "15s")
        stop(rig)
        start(rig)
        job = rig.job("wait", "w/FC2", "--wait", "15s")
        status = rig.cli("worker", "status", "--dir", rig.folders["w"]).stdout
        why = [line for line in status.splitlines() if "wait" in line]
        need(
            job["state"] == "succeeded",
            f"{job['state']} with {shutil.disk_usage(disk).free >> 20} MiB free: {why}",
        )


main(globals())
