"""After `worker recover` of a worker with `include`, edits made before the first start are undone."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def recovered(rig, includes):
    rig.add_worker("w", rig.add_user())
    folder, shared = rig.folders["w"], rig.lab / "shared.toml"
    config = folder / "worker.toml"
    shared.write_text(shell_task("shared", f"echo withdrawn >> {rig.counter}"))
    drive = shell_task("drive", f"echo old-port >> {rig.counter}", more="require_key = true")
    config.write_text(f'include = ["{shared}"]\n' * includes + config.read_text() + drive)
    rig.cli("worker", "reload", "--dir", folder)
    rig.cli("run", "w", "spend", "tag=warm")
    stop(rig)
    rig.cli("submit", "w", "drive", "--key", "FC1", "--leave", "--wait", "20s")
    shutil.rmtree(folder)
    rig.cli("worker", "recover", "--dir", folder, rig.addresses["w"])
    return config, shared


def case_a_task_is_fitted_to_the_new_machine_before_the_first_start():
    with Rig() as rig:
        config, _ = recovered(rig, not CONTROL)
        config.write_text(config.read_text().replace("old-port", "new-port"))
        rig.cli("worker", "check", "--dir", config.parent)
        start(rig)
        rig.cli("wait", "w/FC1", "--wait", "20s")
        need(
            rig.starts()["new-port"] == 1,
            f"the reagent ran as {list(rig.starts())[1:]}; the edit is still in worker.toml: {'new-port' in config.read_text()}",
        )


def case_the_included_file_has_another_path_on_the_new_machine():
    with Rig() as rig:
        config, shared = recovered(rig, True)
        if not CONTROL:
            shared.rename(rig.lab / "moved.toml")
            config.write_text(config.read_text().replace("shared.toml", "moved.toml"))
        start(rig)
        rig.cli("wait", "w/FC1", "--wait", "20s")
        stop(rig)
        rig.start_worker("w")
        time.sleep(3)
        said = (rig.dir / "w.err").read_text().strip().splitlines()[-1]
        need(rig.processes["w"].poll() is None, f"the second start fails: {said}")


main(globals())
