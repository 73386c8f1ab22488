"""Repeating a keyed command resumes its upload, or collects its left job, in a home that had room for the input.

The home is on a disk of 30 MiB, and the input has 18 MiB. CONTROL=1 makes that disk 60 MiB.
"""

from steps import *

DISK = 60 if os.environ.get("CONTROL") == "1" else 30
WORK = ["w", "sum", "data=big", "--key", "K"]


@contextlib.contextmanager
def lab():
    with Rig() as rig:
        rig.small_disk(DISK, "alice").chmod(0o700)
        line = Line(rig)
        rig.add_worker("w", rig.add_user(urls=line.urls), tasks=shell_task("sum", 'md5sum < "$1"', "data"))
        (rig.dir / "big").write_bytes(os.urandom(18 << 20))
        yield rig, line
        done = rig.cli("run", *WORK, "--wait", "40s", ok=False)
        need(done.returncode == 0, f"the repeat exited {done.returncode}: {done.stderr.strip()[-90:]!r}")


def case_the_upload_was_cut_short():
    with lab() as (rig, line):
        line.bytes_per_s = 1e6
        expect_set_up(
            rig.cli("run", *WORK, "--wait", "3s", ok=False).returncode == 14, "it was to stay pending"
        )
        line.bytes_per_s = 0


def case_the_job_was_left():
    with lab() as (rig, _):
        rig.cli("run", "w", "spend", "tag=first")
        stop(rig)
        rig.cli("submit", *WORK, "--leave")
        start(rig)


main(globals())
