"""One member has 40 MiB of disk, and the other has plenty. Jobs that need more must all run on the second."""

from pools import *

MIB = 1 << 20


@contextlib.contextmanager
def lab():
    with Rig() as rig:
        make_pool(rig, [1, 1])
        rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "ws0")
        rig.processes.pop("ws0").wait()
        for door in (rig.dir / "ws0").rglob("*.sock"):
            door.unlink()
        rig.folders["ws0"] = Path(shutil.move(rig.dir / "ws0", rig.small_disk(40)))
        rig.start_worker("ws0")
        yield rig


def moves_once_the_other_member_is_on(rig, reads):
    rig.cli("worker", "pause", "--dir", rig.dir / "ws1")
    await_members(rig, "ws0")
    rig.cli("submit", "cpu", "digest", f"reads={reads}", "--key", "K", "--wait", "60s")
    until(lambda: "disk" in (rig.job("status", "cpu/K")["waiting"] or ""), "the wait for room", 60)
    rig.cli("worker", "resume", "--dir", rig.dir / "ws1")
    job = rig.job("wait", "cpu/K", "--wait", "60s")
    need(job["state"] == "succeeded", f"beside an idle member, it waits for {job['waiting']}")


def case_an_input():
    with lab() as rig:
        (rig.dir / "reads").write_bytes(os.urandom(60 * MIB))
        moves_once_the_other_member_is_on(rig, "reads")


def case_a_source():
    with lab() as rig:
        rig.cli("run", "ws1", "spend", "tag=S", f"bytes={60 * MIB}", "--key", "S", "--wait", "60s")
        moves_once_the_other_member_is_on(rig, "sealrun://ws1/S/data.bin")


main(globals())
