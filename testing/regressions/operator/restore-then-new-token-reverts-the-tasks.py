"""A worker's folder is restored from a backup, and the institute's token was rotated since that backup."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_restored_worker_that_is_given_the_new_token_keeps_the_journals_tasks():
    with Rig(relays=1) as rig:
        node = ["--dir", rig.dir / "relay0"]
        old = rig.cli("relay", "token", "create", *node, "lab").stdout.strip()
        time.sleep(0.5)
        rig.ca_flags = ["--token", old]
        withdrawn = shell_task("unsafe", f"echo unsafe >> {rig.counter}")
        rig.add_worker("w", rig.add_user(), tasks=withdrawn)
        folder = rig.folders["w"]
        config, at = folder / "worker.toml", ["--dir", folder]
        rig.cli("run", "w", "spend", "tag=first")
        subprocess.run(["cp", "-a", folder, rig.dir / "backup"], capture_output=True)

        # After the backup: one task is withdrawn, another is approved, and the token is rotated by the guide.
        sequence = shell_task("sequence", f"echo sequence >> {rig.counter}", more="require_key = true")
        config.write_text(config.read_text().replace(withdrawn, sequence))
        rig.cli("worker", "reload", *at)
        new = old
        if not CONTROL:
            new = rig.cli("relay", "token", "rotate", *node, "lab").stdout.strip()
            config.write_text(config.read_text().replace(old, new))
            rig.cli("worker", "reload", *at)
            rig.cli("init", "--token", new)
            rig.cli("relay", "token", "revoke", *node, "lab", "--old")
        rig.cli("worker", "pause", *at)
        queued = rig.cli("submit", "w", "sequence", "--key", "FC1").stdout.strip()

        # The disk is restored. The old token is refused, so the new one goes into worker.toml, as the guide says.
        rig.kill("w")
        time.sleep(1)
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        rig.start_worker("w")
        time.sleep(2)
        if not CONTROL:
            config.write_text(config.read_text().replace(old, new))
            rig.cli("worker", "reload", *at, ok=False)
        until(
            lambda: '"serving"' in rig.cli("worker", "status", *at, "--json", ok=False).stdout,
            "the worker",
            60,
        )
        rig.cli("worker", "resume", *at)

        job = rig.job("wait", queued, "--wait", "20s")
        rig.cli("run", "w", "unsafe", "--wait", "10s", ok=False)
        wrong = []
        if rig.starts()["unsafe"]:
            wrong.append("a task that was withdrawn after the backup ran")
        if job["state"] != "succeeded":
            wrong.append(
                f"the accepted job of a task that was approved after the backup is {job['state']}: {job['note']}"
            )
        need(not wrong, "; ".join(wrong))


main(globals())
