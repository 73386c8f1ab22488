"""While a result is downloading, a different file gets one of its names, as when two jobs are saved in one folder."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_save_that_meets_a_different_file_changes_nothing():
    with Rig() as rig:
        line = Line(rig, bytes_per_s=4 << 20)
        rig.add_worker(
            "w",
            rig.add_user(urls=line.urls),
            tasks=shell_task("make", "head -c 16000000 /dev/urandom > reads.bam; echo ours > summary.txt"),
        )
        rig.cli("run", "w", "make", "--key", "K1")
        (out := rig.dir / "out").mkdir()
        if CONTROL:
            (out / "summary.txt").write_text("another job's\n")
        before = line.sent["down"]
        fetch = rig.spawn("fetch", "fetch", "w/K1", "--out", "out")
        until(
            lambda: line.sent["down"] > before + (6 << 20) or fetch.poll() is not None, "part of the download"
        )
        (out / "summary.txt").write_text("another job's\n")
        need(fetch.wait(60) == 1, "the fetch did not fail")
        named = sorted(path.name for path in out.iterdir() if not path.name.startswith("."))
        need(named == ["summary.txt"], f"the fetch failed, but the folder now has {named}")


main(globals())
