"""A run ends while its worker's folder is gone. Root rebuilds the worker in another parent folder. Needs root.

CONTROL=1 runs the worker under the owner's own account.
"""

from steps import *

ACCOUNT = 0 if os.environ.get("CONTROL") == "1" else 65534


def hand_over_and_start(rig):
    folder = rig.folders["w"]
    subprocess.run(["chown", "-R", f"{ACCOUNT}:{ACCOUNT}", folder.parent, rig.lab], check=True)
    rig.processes["w"] = subprocess.Popen(
        [rig.dir / "sealrun", "worker", "run", "--dir", folder],
        env=rig.env("nobody"),
        user=ACCOUNT,
        group=ACCOUNT,
        stderr=subprocess.DEVNULL,
    )


def case_the_run_folder_lies_elsewhere():
    with Rig() as rig:
        rig.dir.chmod(0o755), shutil.copy(BINARY, rig.dir / "sealrun"), (rig.dir / "workers").mkdir()
        folder = rig.folders["w"] = rig.dir / "workers/w"
        init = rig.cli("worker", "init", "--dir", folder, *rig.relay_flags(None), "--owner", rig.add_user())
        script = f"echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done; echo A > reads"
        with open(folder / "worker.toml", "a") as config:
            config.write(shell_task("seq", script, more="require_key = true"))
        hand_over_and_start(rig), rig.cli("add", "w", init.stdout.strip())
        rig.cli("submit", "w", "seq", "--key", "FC1", "--wait", "30s")
        until(lambda: rig.starts()["FC1"], "the run")
        until(lambda: rig.job("worker", "status", "--dir", folder)["recoverable"], "its backup")
        stop(rig), shutil.rmtree(folder), (rig.lab / "go").touch()
        until(lambda: list(rig.dir.glob("workers/w.jobs/handovers/*.last")), "the run's end")
        folder = rig.folders["w"] = rig.dir / "new/w"
        rig.cli("worker", "recover", "--dir", folder, "w")
        hand_over_and_start(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        need(job["state"] == "succeeded", f"FC1 is {job['state']}, with the files {job['files']}")


main(globals())
