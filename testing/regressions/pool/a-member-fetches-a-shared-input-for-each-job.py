"""Jobs with the same large input run in turn on one member. It keeps its copy until the last is deleted."""

from pools import *

MB = 1_000_000


def case_it_crosses_the_members_line_once():
    with Rig() as rig:
        make_pool(rig, [1])
        line = Line(rig)
        rig.cli("worker", "stop", "--wait", "--dir", "ws0")
        rig.processes.pop("ws0").wait()
        config = rig.dir / "ws0/worker.toml"
        config.write_text(config.read_text().replace(rig.urls[0], line.urls[0]))
        rig.start_worker("ws0")
        (rig.dir / "model").write_bytes(os.urandom(20 * MB))
        digest = subprocess.check_output(["md5sum", rig.dir / "model"], text=True)[:32]
        for key in "ABC":
            job = rig.job("run", "cpu", "digest", "reads=model", "--key", key, "--wait", "120s")
            need((job.get("stdout") or "")[:32] == digest, f"it gave {job}")
        need(20 * MB < line.sent["down"] < 30 * MB, f"{line.sent['down'] // MB} MB came down")

        def stored():
            return subprocess.run(["find", "ws0", "-size", "+10M"], cwd=rig.dir, capture_output=True).stdout

        need(stored(), "set-up: the copy is not found")
        rig.cli("delete", "cpu/C")
        until(lambda: not stored(), "the copy to go", 60)


main(globals())
