"""A reagent's job ends while its worker is off. The worker comes back in a folder of another name, beside the run
folder that holds the result. In the control it keeps its name."""

from steps import *

NAME = "w" if os.environ.get("CONTROL") else "new"


def comes_back(change, folder=NAME):
    with Rig() as rig:
        script = f"touch {rig.lab}/at; until [ -e {rig.lab}/go ]; do sleep 0.05; done; echo ACGT > reads"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "at").exists, "the start")
        stop(rig)
        (rig.lab / "go").touch()
        # This returns once the job is over.
        rig.cli("worker", "stop", "--wait", "--dir", "w", ok=False)
        subprocess.run(["sh", "-ec", change], cwd=rig.dir, env=rig.env("alice"), check=True)
        rig.folders["w"] = rig.dir / folder
        start(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        need(job["state"] == "succeeded", f"{job['state']}: {job.get('note')}")
        need((rig.dir / "got/reads").read_text() == "ACGT\n", "the result is not whole")


def case_it_is_recovered_after_its_folder_was_deleted():
    comes_back(f"rm -r w; {BINARY} worker recover --dir {NAME} w")


def case_it_is_recovered_beside_its_old_folder():
    comes_back(f"rm -rf {NAME}; {BINARY} worker recover --dir {NAME} w")


def case_both_folders_are_moved_and_one_is_renamed():
    comes_back(f"mkdir disk; mv w.jobs disk; mv w disk/{NAME}", f"disk/{NAME}")


main(globals())
