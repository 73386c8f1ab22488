"""A task copies each new file of its instrument once, with `cp -au`, as the README advises. One backup reads the worker's folder, and
nothing is restored. The backup leaves access times alone: it opens files with O_NOATIME, as restic and Borg do, or the disk is
mounted `noatime`.

Right: `succeeded`. The control takes the same backups, but so that access times move."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(mount_options, backup):
    with Rig() as rig:
        disk = rig.small_disk(2048)
        subprocess.run(["mount", "-o", f"remount,{mount_options}", disk], check=True)
        script = f"""set -e; RUN={rig.lab}/run; mkdir $RUN; cycle=0
until [ -e {rig.lab}/go ]; do
  cycle=$((cycle + 1)); echo signal > $RUN/cycle$cycle; sleep 0.1; cp -au $RUN/. .
done"""
        rig.add_worker(
            "w", rig.add_user(), under=disk, tasks=shell_task("seq", script, more="require_key = true")
        )
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "run/cycle25").exists, "the run")
        backup(rig)
        time.sleep(2)
        (rig.lab / "go").touch()
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        need(job["state"] == "succeeded", f"{job['state']}: {job.get('note')}")


def list_then_read(rig, flags):
    """Backups list a folder some time before they reach each file in it."""
    files = [path for path in rig.dir.glob("w*/**/*") if path.is_file()]
    time.sleep(0.5)
    for path in files:
        with contextlib.suppress(FileNotFoundError), open(os.open(path, os.O_RDONLY | flags), "rb") as file:
            file.read()


def case_the_backup_opens_with_o_noatime():
    for _ in range(3):
        attempt("relatime", lambda rig: list_then_read(rig, 0 if CONTROL else os.O_NOATIME))


def case_the_disk_is_mounted_noatime():
    for _ in range(3):
        attempt("relatime" if CONTROL else "noatime", lambda rig: list_then_read(rig, 0))


main(globals())
