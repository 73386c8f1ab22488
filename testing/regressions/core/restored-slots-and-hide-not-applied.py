"""The worker's folder is restored from a backup that is older than a change of `slots` and `hide`."""

from rig import *
from steps import *


def case_a_restored_worker_obeys_the_settings_that_it_restores():
    with Rig(relays=3) as rig:
        busy, secret = rig.lab / "instrument", rig.dir / "patients"
        secret.mkdir()
        (secret / "list").write_text("private")
        drive = f"mkdir {busy} || echo clash >> {rig.counter}; sleep 2; rmdir {busy}; true"
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task("drive", drive) + shell_task("peek", f"cat {secret}/list; true"),
        )
        rig.cli("run", "w", "spend", "tag=hello")
        folder = rig.folders["w"]
        config = folder / "worker.toml"

        def back_up():
            subprocess.run(["cp", "-a", folder, rig.dir / "backup"], check=True)

        def wrongs(name):
            before = rig.starts()["clash"]
            rig.cli(
                "batch",
                rig.sheet(["worker,task,key"] + [f"w,drive,{name}{row}" for row in range(3)], f"{name}.csv"),
                "--wait",
                "60s",
            )
            clashes = rig.starts()["clash"] - before
            is_read = "private" in rig.cli("run", "w", "peek", "--key", f"{name}-peek").stdout
            return [f"{clashes + 1} jobs ran at once with slots = 1"] * bool(clashes) + [
                "a task read a folder in `hide`"
            ] * is_read

        stop(rig)
        if not os.environ.get("CONTROL"):
            back_up()
        config.write_text("slots = 1\n" + config.read_text().replace("hide = [", f'hide = ["{secret}", '))
        start(rig)
        need(not wrongs("before"), "the settings did not work in the first place")
        stop(rig)
        if os.environ.get("CONTROL"):
            back_up()

        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        start(rig)
        until(lambda: config.read_text().startswith("slots = 1"), "the journal's worker.toml")
        if rig.processes["w"].poll() is not None:
            start(rig)
        wrong = wrongs("after")
        need(not wrong, "; ".join(wrong))


main(globals())
