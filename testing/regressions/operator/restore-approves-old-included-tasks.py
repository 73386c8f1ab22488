"""The tasks are in an included file, which is restored together with the worker's folder."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_restore_does_not_approve_a_withdrawn_task_of_an_included_file():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        folder, at = rig.folders["w"], ["--dir", rig.folders["w"]]
        config, unsafe = folder / "worker.toml", shell_task("unsafe", f"echo unsafe >> {rig.counter}")
        tasks = config if CONTROL else folder / "tasks.toml"
        if not CONTROL:
            tasks.touch()
            config.write_text('include = ["tasks.toml"]\n' + config.read_text())
        tasks.write_text(tasks.read_text() + unsafe)
        rig.cli("worker", "reload", *at)
        rig.cli("run", "w", "spend", "tag=first")
        subprocess.run(["cp", "-a", folder, rig.dir / "backup"], capture_output=True)

        tasks.write_text(
            tasks.read_text().replace(unsafe, shell_task("sequence", "true", more="require_key = true"))
        )
        rig.cli("worker", "reload", *at)
        rig.cli("worker", "pause", *at)
        queued = rig.cli("submit", "w", "sequence", "--key", "FC1").stdout.strip()

        rig.kill("w")
        time.sleep(1)
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        rig.start_worker("w")
        time.sleep(3)
        rig.cli("worker", "resume", *at, ok=False)
        job = rig.job("wait", queued, "--wait", "15s")
        rig.cli("run", "w", "unsafe", "--wait", "15s", ok=False)
        wrong = ["a task that was withdrawn after the backup ran"] * rig.starts()["unsafe"]
        if job["state"] == "failed":
            wrong.append(
                f"the accepted job of a task that was approved after the backup failed: {job['note']}"
            )
        need(not wrong, "; ".join(wrong))


main(globals())
