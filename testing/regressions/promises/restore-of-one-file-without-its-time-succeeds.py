"""One file of a running job is put back from a backup by a plain `cp`. The control puts back all of `jobs/`."""

from rig import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_file_that_was_put_back_is_never_signed_as_a_success():
    with Rig() as rig:
        step = "echo cycle{0} >> reads.txt; touch {1}/at{0}; until [ -e {1}/go{0} ]; do sleep 0.1; done; "
        script = step.format(1, rig.lab) + step.format(2, rig.lab) + "echo cycle3 >> reads.txt"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        jobs, backup = rig.folders["w"] / "jobs", rig.dir / "backup"
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "at1").exists, "the first cycle")
        subprocess.run(["rsync", "-a", f"{jobs}/", backup], capture_output=True)
        time.sleep(2)
        (rig.lab / "go1").touch()
        until((rig.lab / "at2").exists, "the second cycle")
        if TRIGGER:
            saved = next(backup.rglob("reads.txt"))
            subprocess.run(["cp", saved, jobs / saved.relative_to(backup)], check=True)
        else:
            subprocess.run(["rsync", "-a", f"{backup}/", jobs], capture_output=True)
        time.sleep(2)
        (rig.lab / "go2").touch()
        end = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        if end["state"] != "interrupted":
            reads = (rig.dir / "got/reads.txt").read_text().split()
            need(reads == ["cycle1", "cycle2", "cycle3"], f"{end['state']}, with {reads}")


main(globals())
