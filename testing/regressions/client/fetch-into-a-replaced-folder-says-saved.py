"""During a download, its folder is renamed and made anew, as a script that sets the last attempt aside does."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_exit_0_means_that_the_folder_has_the_result():
    with Rig() as rig:
        line = Line(rig, bytes_per_s=8 << 20)
        rig.add_worker("w", rig.add_user(urls=line.urls))
        rig.cli("submit", "w", "reagent", "tag=S1", "bytes=30000000", "--key", "K")
        fetch = rig.spawn("fetch", "fetch", "w/K", "--out", "out")
        until(lambda: line.sent["down"] > 10 << 20, "a third of the download")
        (rig.dir / "out").rename(rig.dir / "trash")
        if not CONTROL:
            (rig.dir / "out").mkdir()
        code, kept = fetch.wait(), rig.cli("worker", "kept", "--dir", rig.folders["w"]).stdout
        said = (rig.dir / "fetch.err").read_text().splitlines()[-2:]
        need(
            code or rig.intact("S1", "out"),
            f"exit 0 and {said}, but `out` is empty; the worker keeps {kept!r}",
        )


main(globals())
