"""A pool's large inputs go by way of its mirrors, and neither cross its host's line nor need its disk."""

from pools import *

MIB = 1 << 20


@contextlib.contextmanager
def lab():
    """The host has 40 MiB of disk, and a line of its own."""
    with Rig(relays=3) as rig:
        make_pool(rig, [1])
        line = Line(rig)
        rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "hub")
        rig.processes.pop("hub").wait()
        for door in (rig.dir / "hub").rglob("*.sock"):
            door.unlink()
        rig.folders["hub"] = Path(shutil.move(rig.dir / "hub", rig.small_disk(40)))
        for config in rig.folders["hub"].rglob("worker.toml"):
            for old, new in zip(rig.urls, line.urls, strict=True):
                config.write_text(config.read_text().replace(old, new))
        rig.start_worker("hub")
        rig.cli("run", "cpu", "spend", "tag=warm", "--wait", "60s")
        need(line.sent["down"], "the host does not use its line")
        yield rig, line


def submit(rig, key, mib, *flags):
    (rig.dir / key).write_bytes(os.urandom(mib * MIB))
    rig.cli("submit", "cpu", "digest", f"reads={key}", "--key", key, "--wait", "60s", *flags)


def check(rig, key):
    job = rig.job("wait", f"cpu/{key}", "--wait", "120s")
    digest = subprocess.check_output(["md5sum", rig.dir / key], text=True)[:32]
    need(
        (job.get("stdout") or "")[:32] == digest, f"{key} is {job['state']}: {job['waiting'] or job['note']}"
    )


def holders(rig):
    def has_it(node):
        return any(it.stat().st_blocks * 512 >= 10 * MIB for it in node.glob("**/blobs/*/*"))

    with contextlib.suppress(FileNotFoundError):
        return [index for index in range(3) if has_it(rig.dir / f"relay{index}")]
    return []


def case_an_input_that_is_larger_than_the_hosts_disk():
    with lab() as (rig, line):
        submit(rig, "sent", 60)
        check(rig, "sent")
        rig.kill("hub")
        submit(rig, "left", 60, "--leave")
        rig.start_worker("hub")
        check(rig, "left")
        need(line.sent["down"] < 4 * MIB, f"the host received {line.sent['down']} bytes")
        return f"the host received {line.sent['down']} bytes"


def case_a_lost_copy_is_made_again():
    with lab() as (rig, line):
        rig.cli("worker", "pause", "--dir", rig.dir / "ws0")
        submit(rig, "K", 10)
        first, second = holders(rig)
        empty_node(rig, first)
        until(lambda: len(holders(rig)) >= 2, "a second copy", 120)
        status = ("relay", "status", "--dir", rig.dir / f"relay{second}")
        until(lambda: "all clear" in rig.cli(*status, ok=False).stdout, "the all-clear", 120)
        empty_node(rig, second)
        rig.cli("worker", "resume", "--dir", rig.dir / "ws0")
        check(rig, "K")
        need(line.sent["down"] < 4 * MIB, f"the host received {line.sent['down']} bytes")


def case_a_job_whose_input_is_gone_fails_without_starting():
    with lab() as (rig, _):
        # A paused member may still fetch it, and any node may have a copy on its way.
        rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "ws0")
        rig.processes.pop("ws0").wait()
        submit(rig, "K", 10)
        need(holders(rig), "no node has the input")
        for index in range(3):
            rig.kill(f"relay{index}")
        for file in rig.dir.glob("relay*/**/blobs/*/*"):
            file.unlink()
        for index in range(3):
            rig.start_relay(index)
        rig.start_worker("ws0")
        job = rig.job("wait", "cpu/K", "--wait", "120s")
        need((job["state"], job["started"]) == ("failed", False), f"{job}")
        rig.cli("submit", "cpu", "digest", "reads=K", "--key", "K", "--replace", "--wait", "60s")
        check(rig, "K")


main(globals())
