"""A finished run fills most of the disk, and its worker is rebuilt under another name. The run's file has a hole.
With CONTROL=1 it has none."""

from steps import *

HOLE = "0" if os.environ.get("CONTROL") else "1M"


def case_the_recovery_needs_no_room_for_a_copy():
    with Rig() as rig:
        disk = rig.small_disk(500)
        script = f"echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done"
        script += f"; truncate -s {HOLE} data.bin; head -c 300M /dev/urandom >> data.bin"
        script += f"; md5sum < data.bin > {rig.counter}.FC1.md5"
        tasks = shell_task("seq", script, more='require_key = true\nmax_output = "1GiB"')
        rig.add_worker("w", rig.add_user(), tasks=tasks, under=disk)
        rig.cli("submit", "w", "seq", "--key", "FC1", "--wait", "30s")
        until(lambda: rig.starts()["FC1"], "the run")
        until(lambda: rig.job("worker", "status", "--dir", disk / "w")["recoverable"], "its backup")
        stop(rig), shutil.rmtree(disk / "w"), (rig.lab / "go").touch()
        until(lambda: list(disk.glob("w.jobs/handovers/*.last")), "the run's end", 90)
        rig.folders["w"] = disk / "new"
        rig.cli("worker", "recover", "--dir", rig.folders["w"], "w")
        rig.start_worker("w")
        rig.cli("fetch", "w/FC1", "--out", "got", "--wait", "120s")
        need(rig.intact("FC1", "got"), "the result is not what the run wrote")


main(globals())
