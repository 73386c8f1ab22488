"""Downloads of a result and of parts of it share a folder, and leave nothing hidden in it."""

from steps import *

TASK = shell_task(
    "write", "head -c 6000000 /dev/urandom > big; mkdir d; echo one > d/small; ln -s d/small link"
)


@contextlib.contextmanager
def a_slow_fetch(*flags):
    with Rig() as rig:
        line = Line(rig)
        rig.add_worker("w", rig.add_user(urls=line.urls), tasks=TASK)
        rig.cli("submit", "w", "write", "--key", "K")
        until(lambda: rig.job("status", "w/K")["state"] == "succeeded", "the job's end")
        line.bytes_per_s = 500_000
        slow = rig.spawn("slow", "fetch", "w/K", "--out", "got", *flags)
        until(lambda: list(rig.dir.glob("got/.sealrun-partial-*/*")), "the first bytes")
        slow.send_signal(signal.SIGSTOP)
        line.bytes_per_s = 10**9
        yield rig, slow
        hidden = [it.name for it in rig.dir.glob("got/.*")]
        need(not hidden, f"left behind: {hidden}")


def case_a_part_is_saved_during_the_download():
    with a_slow_fetch() as (rig, slow):
        rig.cli("fetch", "w/K", "--out", "got", "--only", "link")
        slow.send_signal(signal.SIGCONT)
        need(slow.wait(60) == 0, (rig.dir / "slow.err").read_text())


def case_other_content_takes_the_name():
    with a_slow_fetch("--only", "big") as (rig, slow):
        (rig.dir / "got/big").write_bytes(bytes(6_000_000))
        slow.send_signal(signal.SIGCONT)
        need(slow.wait(60) != 0 and "other content" in (rig.dir / "slow.err").read_text(), "no refusal")
        need((rig.dir / "got/big").read_bytes() == bytes(6_000_000), "the user's file was replaced")


def case_the_whole_follows_an_abandoned_part():
    with a_slow_fetch("--only", "big") as (rig, _):
        rig.kill("slow")
        rig.cli("fetch", "w/K", "--out", "got")


if __name__ == "__main__":
    main(globals())
