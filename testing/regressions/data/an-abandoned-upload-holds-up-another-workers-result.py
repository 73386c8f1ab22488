"""An upload to one worker was broken off. Its bytes must give way when another worker of the institute needs their room.
CONTROL=1 leaves the upload out."""

from steps import *

MB = 1_000_000


def on_the_mirror(rig):
    return sum(
        it.stat().st_blocks * 512 for it in (rig.dir / "relay0/mirror/blobs").rglob("*") if it.is_file()
    )


def case_a_finished_reagent_gets_the_room():
    with Rig() as rig:
        relay = ("--dir", rig.dir / "relay0", "oxford")
        rig.ca_flags = [
            "--token",
            rig.cli("relay", "token", "create", *relay, "--storage", "150MiB").stdout.strip(),
        ]
        line = Line(rig, bytes_per_s=20 * MB)
        owner = rig.add_user(urls=line.urls)
        rig.add_worker("cpu", owner, tasks=shell_task("size", 'wc -c "$1"', "reads"))
        rig.add_worker("seq", owner)
        rig.cli("submit", "seq", "reagent", "tag=FC1", "seconds=held", f"bytes={80 * MB}", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run", 60)
        if not os.environ.get("CONTROL"):
            (rig.dir / "reads").write_bytes(os.urandom(120 * MB))
            rig.spawn("upload", "run", "cpu", "size", "reads=reads", "--key", "S1")
            until(lambda: on_the_mirror(rig) > 90 * MB, "most of the upload", 90)
            rig.kill("upload")
            expect_set_up(line.sent["up"] < 118 * MB, "the upload was complete")
        rig.let_end("FC1")
        for _ in range(4):
            job = rig.job("wait", "seq/FC1", "--wait", "15s")
            # The upload's worker is on, and is even given work.
            tiny = rig.job("run", "cpu", "spend", "tag=tiny", "--key", "T", "--wait", "5s")
            if job["state"] == tiny["state"] == "succeeded":
                return
        need(
            False,
            f"80 s after its exit the run is {job['state']} ({job['waiting']}), "
            f"and a tiny job on the upload's worker is {tiny['state']} ({tiny['waiting']})",
        )


main(globals())
