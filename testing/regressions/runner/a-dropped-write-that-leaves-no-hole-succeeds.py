"""A disk drops a short job's write, and another program takes that file's error. CONTROL=1 drops none.

The job must not succeed with zeros, whatever became of the file, and the next job must succeed.
"""

from outside import own_disk
from sites import start_under
from steps import stop
from volumes import *

CONTROL = os.environ.get("CONTROL") == "1"
COPY = "seq 400000 > raw; step 2; tr x y < raw > reads; rm raw"
# The limits belong to the new user namespace, and end with it.
NO_NAMESPACES = "echo 0 | tee /proc/sys/user/max_user_namespaces /proc/sys/user/max_mnt_namespaces"
LANDLOCK_ALONE = ["unshare", "--map-user=1000", "--map-group=1000", "--keep-caps", "sh", "-c"]
LANDLOCK_ALONE += [f'{NO_NAMESPACES}; exec setpriv --inh-caps=-all --ambient-caps=-all "$@"', "sh"]


def overlay_on(rig, disk):
    top = rig.dir / "root"
    for folder in top, disk / "image", disk / "upper", disk / "work":
        folder.mkdir()
    sh(f"mount -t overlay none -o lowerdir={disk}/image,upperdir={disk}/upper,workdir={disk}/work {top}")
    rig.mounts.insert(0, top)
    return top


def drop(work, wrapper=None, place=lambda rig, disk: disk, after_the_end=False):
    with Rig() as rig:
        (pool, disk), lab = thin_disk(rig), rig.lab
        step = f"step() {{ touch {lab}/at-$1; until [ -e {lab}/go-$1 ]; do sleep 0.05; done; }}"
        task = shell_task("short", f"{step}; step 1; {work}", more='reserve = "20MiB"')
        rig.add_worker("w", rig.add_user(), under=place(rig, disk), tasks=task)
        if wrapper:
            stop(rig)
            start_under(rig, "w", rig.folders["w"], *wrapper)
        job = rig.job("submit", "w", "short")["job"]
        until((lab / "at-1").exists, "the start")
        began = time.monotonic()
        # So that the fault misses the journal.
        rig.processes["w"].send_signal(signal.SIGSTOP)
        sh(f"sync -f {disk}")
        if not CONTROL:
            own_disk.fill_with(pool / "filler")
        (lab / "go-1").touch()
        until((lab / "at-2").exists, "the write")
        if after_the_end:
            (lab / "go-2").touch()
            until(lambda: not list(disk.glob("w.jobs/work/*/*")), "the task's end")
        with open(next(disk.rglob("raw")), "rb") as file:
            with contextlib.suppress(OSError):
                os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        (pool / "filler").unlink(missing_ok=True)
        rig.processes["w"].send_signal(signal.SIGCONT)
        (lab / "go-2").touch()
        expect_set_up(time.monotonic() - began < 4, "the job was not short")
        job = rig.job("fetch", job, "--out", "got", "--wait", "40s")
        expect_set_up(rig.processes["w"].poll() is None, "the fault reached the journal")
        zeros = sum(it.read_bytes().count(0) for it in (rig.dir / "got").rglob("*") if it.is_file())
        need(job["state"] != "succeeded" or not zeros, f"it succeeded, but {zeros} of its bytes are zeros")
        need(job["state"] == ("succeeded" if CONTROL else "interrupted"), f"{job}")
        # Each shim that was there at the fault gets one.
        later = [rig.job("submit", "w", "spend", f"tag={n}", "seconds=held", "bytes=9") for n in range(4)]
        until(lambda: len(rig.starts()) == 4, "the later jobs' starts")
        rig.let_end(*range(4))
        states = [rig.job("fetch", it["job"], "--out", it["job"], "--wait", "40s")["state"] for it in later]
        need(states == ["succeeded"] * 4, f"the later jobs are {states}")


def case_the_file_is_copied_and_deleted():
    drop(COPY)


def case_likewise_without_namespaces():
    drop(COPY, wrapper=LANDLOCK_ALONE)


def case_likewise_on_an_overlay():
    drop(COPY, place=overlay_on)


def case_the_job_leaves_only_a_line_of_its_scratch_file():
    drop("seq 400000 > $TMPDIR/raw; step 2; head -c 99 $TMPDIR/raw; rm $TMPDIR/raw")


def case_the_write_is_still_to_be_made_at_the_jobs_end():
    drop("seq 400000 > raw; step 2", after_the_end=True)


def case_an_overlay_is_refused_unless_a_file_of_its_disk_is_in_sight():
    with Rig() as rig:
        _, disk = thin_disk(rig)
        top, hosts = overlay_on(rig, disk), rig.dir / "hosts"
        rig.add_worker("w", rig.add_user(), under=top)
        stop(rig)
        # As Docker gives every container its /etc/hosts.
        sh(f"touch {hosts} {disk}/hosts && mount --bind {disk}/hosts {hosts} && umount --lazy {disk}")
        rig.start_worker("w")
        need(rig.job("run", "w", "spend", "tag=a", "bytes=9")["state"] == "succeeded", "it runs no job")
        stop(rig)
        sh(f"umount --lazy {hosts}")
        for command in "check", "run":
            words = [BINARY, "worker", command, "--dir", rig.folders["w"]]
            done = subprocess.run(words, capture_output=True, text=True, timeout=30)
            need(done.returncode and "into a volume" in done.stderr, f"`worker {command}` does not refuse")


def case_a_kernel_that_keeps_no_count_is_refused():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        hide_types = "[ ! -e /sys/kernel/btf ] || mount -t tmpfs none /sys/kernel/btf"
        old = ["unshare", "--mount", "sh", "-c", f'{hide_types}; exec setarch --uname-2.6 "$@"', "sh"]
        done = subprocess.run(
            [*old, BINARY, "worker", "check", "--dir", rig.folders["w"]], capture_output=True
        )
        need(done.returncode and b"upgrade the kernel" in done.stderr, "`worker check` does not refuse")


main(globals())
