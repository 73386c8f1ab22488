"""Whatever a backup of the worker's folder holds of a running job's result is put back by `cp`.
The control puts back nothing."""

from rig import *

TRIGGER = not os.environ.get("CONTROL")


def case_the_job_succeeds_with_every_cycle():
    with Rig() as rig:
        step = "echo cycle{0} >> reads.txt; touch {1}/at{0}; until [ -e {1}/go{0} ]; do sleep 0.1; done; "
        script = step.format(1, rig.lab) + step.format(2, rig.lab) + "echo cycle3 >> reads.txt"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        folder, backup = rig.folders["w"], rig.dir / "backup"
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "at1").exists, "the first cycle")
        subprocess.run(["rsync", "-aL", f"{folder}/", backup], capture_output=True)
        time.sleep(2)
        (rig.lab / "go1").touch()
        until((rig.lab / "at2").exists, "the second cycle")
        need((backup / "identity").exists(), "set-up: there is no backup")
        for saved in backup.rglob("reads.txt") if TRIGGER else []:
            subprocess.run(["cp", saved, folder / saved.relative_to(backup)], check=True)
        time.sleep(2)
        (rig.lab / "go2").touch()
        end = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        reads = (rig.dir / "got/reads.txt").read_text().split()
        need(
            end["state"] == "succeeded" and reads == ["cycle1", "cycle2", "cycle3"],
            f"{end['state']}, with {reads}",
        )


main(globals())
