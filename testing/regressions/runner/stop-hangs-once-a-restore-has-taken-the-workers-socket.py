"""A running worker's folder is restored in place from a backup with no socket. CONTROL=1 spares the socket."""

from steps import *


def case_the_advised_restart():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        # Like tar, zip and most backup programs.
        subprocess.run(["rsync", "-a", "--no-specials", "w/", "backup"], cwd=rig.dir, capture_output=True)
        spared = ["--exclude=admin.sock"] if os.environ.get("CONTROL") == "1" else []
        subprocess.run(["rsync", "-a", "--delete", *spared, "backup/", "w"], cwd=rig.dir, check=True)
        command = rig.spawn("stop", "worker", "stop", "--dir", "w")
        until(lambda: command.poll() is not None, "`worker stop` to end, or to say why it cannot", 20)


main(globals())
