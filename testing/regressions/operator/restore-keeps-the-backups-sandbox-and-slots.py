"""`slots` and `hide` are tightened after a backup, and the worker's folder is then restored from it."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_restored_worker_obeys_the_settings_that_it_has_caught_up_with():
    with Rig(relays=3) as rig:
        (private := rig.dir / "patients").mkdir()
        (private / "list").write_text("secret")
        busy = f"echo + >> {rig.counter}; sleep 2; echo - >> {rig.counter}"
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("peek", f"cat {private}/list") + shell_task("busy", busy)
        )
        folder, config = rig.folders["w"], rig.folders["w"] / "worker.toml"
        rig.cli("run", "w", "spend", "tag=first")
        stop(rig)
        subprocess.run(["cp", "-a", folder, rig.dir / "backup"], check=True)

        config.write_text("slots = 1\n" + config.read_text().replace("hide = [", f'hide = ["{private}", '))
        start(rig)
        need(rig.cli("run", "w", "peek", ok=False).stdout != "secret", "set-up: the folder is not hidden")
        stop(rig)
        if not CONTROL:
            shutil.rmtree(folder)
            subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        rig.start_worker("w")
        time.sleep(5)
        if rig.processes["w"].poll() is not None:  # a worker may ask to be started again
            start(rig)
        need(
            "slots = 1\n" in config.read_text() and str(private) + '"' in config.read_text(),
            "worker.toml did not catch up",
        )

        wrong = []
        if rig.cli("run", "w", "peek", "--wait", "20s", ok=False).stdout == "secret":
            wrong.append("a task read a folder that worker.toml hides")
        rig.cli(
            "batch", rig.sheet(["worker,task,key"] + [f"w,busy,K{row}" for row in range(4)]), "--wait", "30s"
        )
        now = most = 0
        for word in rig.counter.read_text().split():
            now += {"+": 1, "-": -1}.get(word, 0)
            most = max(most, now)
        if most > 1:
            wrong.append(f"{most} jobs ran at once, although worker.toml says `slots = 1`")
        need(not wrong, "; ".join(wrong))


main(globals())
