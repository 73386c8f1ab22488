"""The worker's whole folder is backed up under a running job, and put back a cycle later, in four ways.

Right: `succeeded`, with every cycle. The control puts nothing back."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(restore):
    with Rig() as rig:
        step = "echo cycle{0} >> $SEALRUN_OUT/reads.txt; touch {1}/at{0}; until [ -e {1}/go{0} ]; do sleep 0.1; done; "
        script = step.format(1, rig.lab) + step.format(2, rig.lab) + "echo cycle3 >> $SEALRUN_OUT/reads.txt"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "at1").exists, "the first cycle")
        subprocess.run("rsync -a w/ backup", shell=True, cwd=rig.dir, capture_output=True)
        time.sleep(2), (rig.lab / "go1").touch()
        until((rig.lab / "at2").exists, "the second cycle")
        rig.kill("w")
        subprocess.run("true" if CONTROL else restore, shell=True, cwd=rig.dir, capture_output=True)
        rig.start_worker("w"), time.sleep(3), (rig.lab / "go2").touch()
        end = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        got = rig.dir / "got/reads.txt"
        reads = got.read_text().split() if got.exists() else None
        need(
            end["state"] == "succeeded" and reads == ["cycle1", "cycle2", "cycle3"],
            f"{end['state']}, with {reads}",
        )


def case_rsync_delete():
    attempt("rsync -a --delete backup/ w")


def case_cp_a():
    attempt("cp -a backup/. w")


def case_remove_and_copy():
    attempt("rm -rf w; cp -a backup w")


def case_one_file():
    attempt("cd backup; find . -name reads.txt -exec cp {} ../w/{} ';'")


main(globals())
