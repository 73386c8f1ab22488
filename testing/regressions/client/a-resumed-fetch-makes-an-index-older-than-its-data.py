"""A fetch that is repeated keeps the files' order in time, also if some of them had their names already.

The task writes `ref.fa`, and then its index `ref.dict`. CONTROL=1 lets the first fetch be, and deletes nothing.
"""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
MAKE = "echo data > ref.fa; sleep 0.1; echo index > ref.dict; mkdir ref.exons; cd ref.exons; seq %d | xargs touch"


@contextlib.contextmanager
def fetched_again(files):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("make", MAKE % files))
        rig.cli("run", "w", "make", "--key", "A")
        yield rig, rig.dir / "out"
        time.sleep(1.1)
        rig.cli("fetch", "w/A", "--out", "out")
        data, index = ((rig.dir / "out" / name).stat().st_mtime_ns for name in ("ref.fa", "ref.dict"))
        need(
            index >= data,
            f"`fetch` exited 0, and the index is {(data - index) / 1e9:.1f} s older than its data",
        )


def case_ctrl_c_while_the_files_get_their_names():
    with fetched_again(15000) as (rig, out):
        fetch = rig.spawn("fetch", "fetch", "w/A", "--out", "out")
        while fetch.poll() is None and not (out / "ref.dict").exists():
            time.sleep(0.001)
        if not CONTROL:
            fetch.send_signal(signal.SIGINT)
        fetch.wait()
        expect_set_up(CONTROL or not (out / "ref.fa").exists(), "the signal came too late")


def case_one_file_is_fetched_anew():
    with fetched_again(1) as (rig, out):
        rig.cli("fetch", "w/A", "--out", "out")
        if not CONTROL:
            (out / "ref.fa").unlink()


main(globals())
