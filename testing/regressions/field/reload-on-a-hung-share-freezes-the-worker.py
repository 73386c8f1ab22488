"""Shared tasks are included from a network share, which stops answering. The administrator then reloads the worker.

Needs root and /dev/fuse. The share is a FUSE mount whose server never answers, which is how a hard NFS mount behaves.
"""

from volumes import *


def case_a_reload_that_cannot_read_a_file_leaves_the_worker_serving():
    with Rig() as rig:
        (share := rig.lab / "share").mkdir()
        (share / "tasks.toml").write_text(shell_task("shared", "true"))
        rig.add_worker("w", rig.add_user())
        config = rig.folders["w"] / "worker.toml"
        config.write_text(f'include = ["{share}/tasks.toml"]\n' + config.read_text())
        rig.cli("worker", "reload", "--dir", rig.folders["w"])
        rig.cli("submit", "w", "reagent", "tag=cell", "seconds=60", "--key", "cell")
        until(lambda: rig.starts()["cell"], "the start")
        server = silent_share(share)
        rig.mounts.append(share)
        try:
            if not os.environ.get("CONTROL"):
                rig.spawn("reload", "worker", "reload", "--dir", rig.folders["w"])
            time.sleep(2)
            other = rig.job("run", "w", "spend", "tag=other", "--wait", "20s")
            cancel = rig.job("cancel", "w/cell", "--wait", "20s")
            need(
                (other["state"], cancel["state"]) == ("succeeded", "cancelled"),
                f"after 20 s a new job is {other['state']}, and 20 s after a cancel the instrument's job is {cancel['state']}",
            )
        finally:
            os.close(server)
            rig.cli("cancel", "w/cell", "--wait", "10s", ok=False)


main(globals())
