"""A worker's folder is moved, copied or restored while a task writes its result."""

import fcntl
import itertools
import json
import shutil
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from ..daemon import until
from ..disks import copy_folder
from ..site import OWNER, TASK
from .rig import Rig

PARTS, PART_BYTES = 3, 200_000
# It holds the instrument's lock throughout, and waits for leave after each part of its output.
SCRIPT = f"""
exec 9>>"$1/instrument"; flock -n 9 || touch "$1/clash"
"$0" "$3" "$2" 0 0 0 >/dev/null
for part in $(seq {PARTS}); do
  yes "$2 $part" | head -c {PART_BYTES} >>data; echo "$2 $part"; touch "$1/$2-wrote-$part"
  until [ -e "$1/$2-go-$part" ] || ((SECONDS > 300)); do sleep 0.02; done
done
"""


@dataclass
class Run:
    """A reagent's job that has written its first part, with a second one queued for its instrument."""

    rig: Rig
    tag: str

    def __post_init__(self) -> None:
        self._steps, self._user = self.rig.folder / "steps", self.rig.person(OWNER)
        self._next = f"{self.tag}-next"
        self._let_go(self._next)
        self._user.submit(self.tag, task="staged")
        self._await(1)
        self._user.submit(self._next, task="staged")

    def write_part(self, part: int) -> None:
        (self._steps / f"{self.tag}-go-{part - 1}").touch()
        self._await(part)

    def exit(self) -> None:
        self._let_go(self.tag)
        until(f"{self.tag} to exit", self._is_instrument_free)

    def resume_its_task(self) -> None:
        """The second job must wait until the owner has seen the first one stop."""
        until("the worker to serve", self.rig.workers["w0"].is_mirrored)
        self._user.wait(f"w0/{self.tag}")
        job = self._user.wait(f"w0/{self._next}", seconds=10)
        is_held = job["state"] == "accepted" and "resume" in (job["waiting"] or "")
        self.rig.expect(77, f"{self._next} waits for the worker's owner", is_held, job)
        until(f"{self.tag} to be killed", self._is_instrument_free)
        self.rig.must("resume")

    def finish(self, must_succeed: bool) -> None:
        rig = self.rig
        until("the worker to serve", rig.workers["w0"].is_mirrored)
        self._user.wait(f"w0/{self.tag}", seconds=5)  # For a start that should not come.
        self._let_go(self.tag)
        for tag in (self.tag, self._next):
            said, data = rig.person(OWNER).fetch(f"w0/{tag}")
            lines = [f"{tag} {part}\n" for part in range(1, PARTS + 1)]
            due = "".join((line * PART_BYTES)[:PART_BYTES] for line in lines).encode()
            if must_succeed or tag == self._next or said["state"] == "succeeded":
                is_whole = (said["state"], said.get("stdout"), data) == ("succeeded", "".join(lines), due)
                rig.expect(77, f"{tag} succeeds with all that it wrote", is_whole, (len(data or b""), said))
            else:
                rig.expect_job(77, f"{tag} is otherwise interrupted", said, state="interrupted")
                rig.expect(77, f"{tag} is not said to be unstarted", said.get("started") is not False, said)
        rig.expect(77, f"{self.tag} has its instrument to itself", not (self._steps / "clash").exists())
        rig.expect(77, f"no process of {self.tag} outlives its outcome", self._is_instrument_free())

    def _let_go(self, tag: str) -> None:
        for part in range(1, PARTS + 1):
            (self._steps / f"{tag}-go-{part}").touch()

    def _await(self, part: int) -> None:
        until(f"part {part} of {self.tag}", (self._steps / f"{self.tag}-wrote-{part}").exists, step=0.02)

    def _is_instrument_free(self) -> bool:
        with (self._steps / "instrument").open() as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
        return True


def _set_up(rig: Rig) -> None:
    rig.set_up()
    (steps := rig.folder / "steps").mkdir()
    command = ["bash", "-c", SCRIPT, str(TASK), str(steps), "{tag}", rig.counter.replace(":", "/")]
    rig.configure(
        f"[tasks.staged]\ncommand = {json.dumps(command)}\n"
        'params.tag = { type = "string" }\nrequire_key = true\nslots = 1\n'
    )


def moved_folders(rig: Rig) -> None:
    _set_up(rig)
    for how in ("renamed", "copied", "copied-and-removed", "copied-and-wiped"):
        run, old = Run(rig, how), rig.workers["w0"]
        old.stop()
        place = rig.folder / how
        old.folder.rename(place) if how == "renamed" else copy_folder(old.folder, place)
        run.write_part(2)
        if how == "copied-and-removed":
            shutil.rmtree(old.folder)
        elif how == "copied-and-wiped":  # The run folder goes too.
            old.wipe()
        rig.workers["w0"] = rig.serve(place, "worker", "run")
        run.finish(must_succeed=how != "copied-and-wiped")


def _swap(backup: Path, folder: Path) -> None:
    # Renamed first, because a shim may still be writing there.
    shutil.rmtree(folder.rename(folder.with_suffix(f".lost{time.time_ns()}")), ignore_errors=True)
    copy_folder(backup, folder)


def _sync(backup: Path, folder: Path) -> None:
    """As `rsync -a` does: each file whose size or time differs is replaced by a new one."""
    for old in _files(backup):
        new = folder / old.relative_to(backup)
        if not (new.exists() and _stamp(new) == _stamp(old)):
            new.parent.mkdir(parents=True, exist_ok=True)
            Path(shutil.copy2(old, folder.with_name("syncing"))).replace(new)


def _files(folder: Path) -> list[Path]:
    return sorted(path for path in folder.rglob("*") if path.is_file())


def _stamp(path: Path) -> tuple[int, int]:
    return path.stat().st_size, int(path.stat().st_mtime)


RESTORES: dict[str, Callable[[Path, Path], None]] = {
    "swapped": _swap,
    "synced": _sync,
    "overwritten": copy_folder,
}


def _restore_in_every_way(rig: Rig, folders: list[Path]) -> Iterator[Run]:
    """Each backup is from before the job, or from after its first part. It is restored after the second."""
    worker = rig.workers["w0"]
    backups = {folder: folder.with_name(f"backup-{folder.name}") for folder in folders}

    def back_up() -> None:
        with worker.paused():
            for folder, backup in backups.items():
                copy_folder(folder, backup)

    for how, when in itertools.product(RESTORES, ("before", "during")):
        if when == "before":
            back_up()
        run = Run(rig, f"{how}-{when}")
        if when == "during":
            back_up()
        run.write_part(2)
        worker.kill(shims=False)
        for folder, backup in backups.items():
            RESTORES[how](backup, folder)
            shutil.rmtree(backup)
        worker.start()
        yield run
        rig.await_level()


def restored_folders(rig: Rig) -> None:
    """The backups leave the run folder out, as the manual asks, so no restore may harm the job."""
    _set_up(rig)
    for run in _restore_in_every_way(rig, [rig.workers["w0"].folder]):
        run.finish(must_succeed=True)


def restored_run_folders(rig: Rig) -> None:
    """The backups are of the whole disk, so each restore reaches the task's own files."""
    _set_up(rig)
    folder = rig.workers["w0"].folder
    for run in _restore_in_every_way(rig, [folder, folder.with_suffix(".jobs")]):
        if run.tag.startswith("swapped"):  # The folder is a copy, so the job may be running elsewhere.
            run.resume_its_task()
        run.finish(must_succeed=False)


def restored_after_the_exit(rig: Rig) -> None:
    """The task ends while no worker runs, and then a backup from its middle is written over the folders."""
    _set_up(rig)
    worker, jobs_backup = rig.workers["w0"], rig.folder / "backup"
    backup, jobs = worker.folder.with_suffix(".old"), worker.folder.with_suffix(".jobs")
    for reach in ("worker", "disk"):
        run = Run(rig, f"exited-{reach}")
        worker.back_up()
        if reach == "disk":
            copy_folder(jobs, jobs_backup)
        worker.stop()
        run.exit()
        copy_folder(backup, worker.folder)
        shutil.rmtree(backup)
        if reach == "disk":
            copy_folder(jobs_backup, jobs)
        worker.start()
        run.finish(must_succeed=reach == "worker")


def restored_around_the_exit(rig: Rig) -> None:
    """A restore has put half of the files back when the task ends."""
    _set_up(rig)
    worker, run = rig.workers["w0"], Run(rig, "overtaken")
    worker.back_up()
    run.write_part(2)
    worker.kill(shims=False)
    backup = worker.folder.with_suffix(".old")
    rig.expect(77, "a backup of the worker's folder has no file of the task", not list(backup.rglob("data")))
    _swap(backup, worker.folder)
    for path in _files(worker.folder)[::2]:
        path.unlink()
    run.exit()
    time.sleep(1)  # For its shim to hand over its result.
    copy_folder(backup, worker.folder)
    worker.start()
    run.finish(must_succeed=True)


SCENES = [
    restored_folders,
    restored_run_folders,
    moved_folders,
    restored_after_the_exit,
    restored_around_the_exit,
]
