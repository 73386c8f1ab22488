"""A folder above the run folder, which the worker's account may enter but not list, is renamed and renamed back during
a run that has `rewinds`. Needs root. CONTROL=1 lets the account list it."""

from steps import *

ACCOUNT, LINES = 65534, 600


def case_no_success_with_lines_missing():
    with Rig() as rig:
        rig.dir.chmod(0o755), shutil.copy(BINARY, rig.dir / "sealrun")
        top, folder = rig.dir / "data", rig.dir / "data/workers/w"
        init = rig.cli("worker", "init", "--dir", folder, *rig.relay_flags(None), "--owner", rig.add_user())
        script = f"sleep 1; for n in $(seq {LINES}); do echo $n >> $SEALRUN_OUT/reads || echo lost >> {rig.counter}; [ $n != 20 ] || echo FC1 >> {rig.counter}; sleep 0.002; done"
        with open(folder / "worker.toml", "a") as config:
            config.write(shell_task("seq", script, more="require_key = true\nrewinds = true"))
        subprocess.run(["chown", "-R", f"{ACCOUNT}:{ACCOUNT}", folder.parent, rig.lab], check=True)
        top.chmod(0o755 if os.environ.get("CONTROL") == "1" else 0o711)
        rig.processes["w"] = subprocess.Popen(
            [rig.dir / "sealrun", "worker", "run", "--dir", folder],
            env=rig.env("nobody"),
            user=ACCOUNT,
            group=ACCOUNT,
            stderr=subprocess.DEVNULL,
        )
        rig.cli("add", "w", init.stdout.strip())
        # A shim that happens to look during the rename notices it.
        for run in range(1, 4):
            rig.cli("submit", "w", "seq", "--key", f"FC{run}", "--wait", "30s")
            until(lambda run=run: rig.starts()["FC1"] == run, "the run")
            lost, moved, end = rig.starts()["lost"], top.rename(rig.dir / "moved"), time.monotonic() + 5
            while rig.starts()["lost"] == lost and time.monotonic() < end:
                time.sleep(0.001)
            moved.rename(top)
            job = rig.job("fetch", f"w/FC{run}", "--out", f"got{run}", "--wait", "30s")
            lines = len((rig.dir / f"got{run}/reads").read_text().split())
            need(job["state"] != "succeeded" or lines == LINES, f"it succeeded with {lines} of {LINES} lines")


main(globals())
