"""The files under --out are removed during a download, as a clean-up or a purge of scratch space does."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_fetch_that_says_verified_has_saved_the_right_bytes():
    with Rig() as rig:
        line = Line(rig, bytes_per_s=8 << 20)
        rig.add_worker("w", rig.add_user(urls=line.urls))
        rig.cli("run", "w", "reagent", "tag=S1", "bytes=40000000", "--key", "FC1")
        before = line.sent["down"]
        fetch = rig.spawn("fetch", "fetch", "w/FC1", "--out", "out")
        until(lambda: line.sent["down"] > before + (20 << 20), "half of the download")
        if not CONTROL:
            subprocess.run(["find", rig.dir / "out", "-type", "f", "-size", "+1M", "-delete"], check=True)
        if fetch.wait(60) == 0 and not rig.intact("S1", "out"):
            time.sleep(1)
            zeros = (rig.dir / "out/data.bin").read_bytes().count(0) // 400_000
            is_kept = "FC1" in rig.cli("worker", "kept", "--dir", rig.folders["w"]).stdout
            said = (rig.dir / "fetch.err").read_text()
            need(
                False,
                f"it exited 0 with {said!r}, but {zeros}% of data.bin is zeros; the worker still awaits its collection: {is_kept}",
            )


main(globals())
