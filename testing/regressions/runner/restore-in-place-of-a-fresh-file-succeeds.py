"""A worker's folder and its run folder are restored by `cp -a` just after a rewrite. CONTROL=1 restores nothing."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(before, between, pause, whole):
    with Rig() as rig:
        lab = rig.lab
        wait = [f"touch {lab}/at{n}; until [ -e {lab}/go{n} ]; do sleep 0.05; done" for n in (0, 1)]
        script = f"set -e; {before}; {wait[0]}; {between}; {wait[1]}"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((lab / "at0").exists, "the first step")
        time.sleep(1.5)
        subprocess.run(
            ["rsync", "-a", rig.dir / "w", rig.dir / "w.jobs", rig.dir / "backup"], capture_output=True
        )
        time.sleep(2)
        (lab / "go0").touch()
        until((lab / "at1").exists, "the second step")
        time.sleep(pause)
        CONTROL or subprocess.run(["cp", "-a", f"{rig.dir}/backup/.", rig.dir], check=True)
        time.sleep(2)
        (lab / "go1").touch()
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        files = {it.name: it.read_text() for it in (rig.dir / "got").iterdir()}
        need(job["state"] == "interrupted" or files == whole, f"{job['state']} with {files}")


def case_a_file_is_put_back_just_after_it_was_rewritten():
    attempt("echo 0000 > counts", "echo 1234 > counts", 0.2, {"counts": "1234\n"})


main(globals())
