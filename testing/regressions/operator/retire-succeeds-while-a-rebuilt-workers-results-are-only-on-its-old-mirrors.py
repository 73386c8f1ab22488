"""A worker is rebuilt, moved to other mirrors and retired, before it has its large results back. The lines carry 2 MB/s.
CONTROL=1 waits for those results before the move."""

from mirrors import *

CONTROL = os.environ.get("CONTROL") == "1"
RATE = 0 if CONTROL else 2_000_000


def flags(option, addresses):
    return [word for address in addresses for word in (option, address)]


def rebuild(rig, mirrors):
    until(lambda: remove_the_workers_folders(rig), "the disk to go")
    rig.cli("worker", "recover", "--dir", "w", "w", *flags("--mirror", mirrors))
    start(rig)


def case_the_result_outlasts_the_old_mirrors():
    with Rig() as rig:
        lines = [Line(rig), Line(rig)]
        rig.add_worker("w", rig.add_user(), urls=lines[0].urls)
        use(rig, old := [mirror(rig, f"old{number}") for number in range(3)])
        near = rig.relay_flags
        rig.relay_flags = lambda _: near(lines[1].urls)
        new = [mirror(rig, f"new{number}") for number in range(3)]
        rig.cli("submit", "w", "reagent", "tag=FC1", "bytes=30000000", "--key", "FC1")
        until(lambda: rig.job("status", "w/FC1")["state"] == "succeeded", "the job", 90)

        rig.kill("w")
        for line in lines:
            line.bytes_per_s = RATE
        rebuild(rig, old)
        if CONTROL:
            until(
                lambda: sum(map(os.path.getsize, rig.dir.glob("w/blobs/" + "?" * 32))) > 30e6, "its copy", 90
            )
        rig.cli("worker", "mirrors", "--dir", "w", *flags("--use", new))
        retired = rig.cli("worker", "retire", "--dir", "w", ok=False)
        if retired.returncode:
            return "retire refuses"

        rig.kill("w")
        copied = sum(it.stat().st_blocks * 512 for it in rig.dir.glob("new?/**/blobs/*/*"))
        for number in range(3):
            rig.kill(f"old{number}"), shutil.rmtree(rig.dir / f"old{number}")
        for line in lines:
            line.bytes_per_s = 0
        rebuild(rig, new)
        done = rig.cli("fetch", "w/FC1", "--out", "out", "--wait", "60s", ok=False)
        need(
            rig.intact("FC1", "out"),
            f"retire said {retired.stderr.strip()!r} while the new mirrors had {copied} bytes. {done.stderr.strip()[-200:]}",
        )


main(globals())
