"""A keyless `run --out` dies during its download, before it has said that the job ended, and is repeated."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_repeating_a_command_whose_download_broke_starts_no_second_run():
    with Rig() as rig:
        line = Line(rig, bytes_per_s=4 << 20)
        rig.add_worker("w", rig.add_user(urls=line.urls))
        command = [
            "run",
            "w",
            "spend",
            "tag=S1",
            "bytes=30000000",
            "--out",
            "out",
            *(["--key", "K1"] if CONTROL else []),
        ]
        rig.spawn("first", *command)
        until(lambda: line.sent["down"] > 16 << 20, "half of the download", 60)
        rig.kill("first")
        said = (rig.dir / "first.err").read_text()
        need("succeeded" not in said, "the download was not broken in time")
        done = rig.cli(*command, ok=False)
        need(
            rig.starts() == {"S1": 1},
            f"the first command said only {said!r}; the repeat exited {done.returncode}, and the starts are {dict(rig.starts())}",
        )


main(globals())
