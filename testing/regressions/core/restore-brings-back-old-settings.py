"""The worker's folder is restored from a backup that was taken after its set-up, before its first start."""

from rig import *
from steps import *


def case_a_restored_worker_keeps_the_settings_of_its_journal():
    with Rig(relays=3) as rig:
        env, owner = fake_clock(rig), rig.add_user()
        folder = rig.folders["w"] = rig.dir / "w"
        rig.addresses["w"] = rig.cli(
            "worker", "init", "--dir", folder, *rig.relay_flags(None), "--owner", owner
        ).stdout.strip()
        config = folder / "worker.toml"
        old_task = shell_task("retired", f"echo retired >> {rig.counter}")
        config.write_text(config.read_text() + rig.counted_tasks() + old_task)

        def back_up():
            subprocess.run(["cp", "-a", folder, rig.dir / "backup"], check=True)

        is_later = os.environ.get("CONTROL") or os.environ.get("EDIT")
        if not is_later:
            back_up()
        rig.start_worker("w", env)
        rig.cli("add", "w", rig.addresses["w"])
        rig.cli("run", "w", "spend", "tag=hello")
        if is_later:
            stop(rig)
            back_up()
            rig.start_worker("w", env)
            rig.cli("run", "w", "spend", "tag=again")

        # The lab keeps results for 90 days, withdraws one task and approves another.
        new_task = shell_task("newer", f"echo newer >> {rig.counter}", more="require_key = true")
        config.write_text('retention = "90d"\n' + config.read_text().replace(old_task, new_task))
        rig.cli("worker", "reload", "--dir", folder)
        big = rig.cli("submit", "w", "spend", "tag=big", "bytes=500000").stdout.strip()
        until(lambda: rig.job("status", big)["state"] == "succeeded", "the large job")
        rig.cli("worker", "pause", "--dir", folder, "--task", "newer")
        queued = rig.cli("submit", "w", "newer", "--key", "FC1").stdout.strip()
        pass_days(rig, 9)
        need(not rig.job("status", big).get("expired"), "the result expired before the restore")

        stop(rig)
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        if os.environ.get("EDIT"):
            config.write_text(config.read_text() + "# Stands for a new token or URL.\n")
        rig.start_worker("w", env)
        until(
            lambda: "leading" in rig.cli("worker", "status", "--dir", folder, ok=False).stdout, "the worker"
        )
        time.sleep(3)
        rig.cli("worker", "resume", "--dir", folder)

        wrong = []
        fetched = rig.cli("fetch", big, "--out", "big", "--wait", "20s", ok=False)
        if not rig.intact("big", "big"):
            wrong.append(
                f"a result of 9 days, with retention = 90d, is gone: {fetched.stderr.strip()[-110:]!r}"
            )
        ended = rig.job("wait", queued, "--wait", "20s")
        if ended["state"] != "succeeded":
            wrong.append(f"the queued job is {ended['state']}: {ended.get('note')!r}")
        rig.cli("run", "w", "retired", "--wait", "10s", ok=False)
        if rig.starts()["retired"]:
            wrong.append("the withdrawn task ran")
        need(not wrong, "; ".join(wrong))


main(globals())
