"""A running worker's folder is renamed, and a new job must say why it waits. The control renames nothing."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_reason_names_the_folder():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", "echo whole"))
        rig.job("run", "w", "seq")
        if not CONTROL:
            rig.folders["w"].rename(rig.dir / "moved")
            time.sleep(2)  # The worker goes by its last measure of the disk for a while.
            for command in (["run", "w", "seq", "--key", "a", "--wait", "3s"], ["status", "w/a"]):
                until(
                    lambda it=command: "folder" in (rig.job(*it)["waiting"] or ""),
                    f"`{command[0]}` to name the folder",
                )
            (rig.dir / "moved").rename(rig.folders["w"])
        need(
            rig.job("run", "w", "seq", "--key", "a", "--wait", "40s")["state"] == "succeeded",
            "it did not run",
        )


main(globals())
