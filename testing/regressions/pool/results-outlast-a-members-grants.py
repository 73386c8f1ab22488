"""A large result lies with the member that made it, but is its user's for as long as they may use the pool."""

from pools import *


def make_a_result_on_ws0(rig):
    make_pool(rig, [1, 1])
    invite(rig, "bob", "--group", "guests")
    rig.cli("fleet", "allow", "guests", "--worker", "ws0", "--wait", "60s")
    for worker, key in ("cpu", "S1"), ("ws0", "direct"):
        rig.cli("submit", worker, "spend", f"tag={key}", "bytes=3000000", "--key", key, user="bob")
        rig.cli("wait", f"{worker}/{key}", "--wait", "60s", user="bob")
    rig.cli("fleet", "allow", "guests", "--worker", "ws1", "--wait", "60s")


def need_the_result(rig):
    need(reads(rig, "bob", "cpu/S1", "S1"), "the result is lost")
    step = rig.job("run", "cpu", "digest", "reads=sealrun://cpu/S1/data.bin", "--wait", "60s", user="bob")
    need(step["stdout"] == Path(f"{rig.counter}.S1.md5").read_text(), f"its step gave {step}")
    need(not reads(rig, "bob", "ws0/direct", "direct"), "Bob still reads the member's own results")


def case_the_member_is_removed_and_then_retired():
    with Rig(relays=3) as rig:
        make_a_result_on_ws0(rig)
        rig.cli("fleet", "remove", "ws0", "--wait", "60s")
        need_the_result(rig)
        stranded = rig.job("worker", "status", "--dir", "ws0").get("stranded")
        need(stranded == 1, f"{stranded} results count as stranded, but only the member's own is")
        rig.cli(
            "worker", "kept", "--dir", "ws0", rig.job("status", "ws0/direct", user="bob")["job"], "--remove"
        )
        rig.kill("ws0"), rig.start_worker("ws0")
        until(lambda: rig.cli("worker", "retire", "--dir", rig.dir / "ws0", ok=False).returncode == 0, "ws0")
        need_the_result(rig)
        rig.cli("fleet", "revoke", "bob", ok=False)
        need(not reads(rig, "bob", "cpu/S1", "S1"), "Bob reads it after his revocation")


def case_the_user_loses_the_member_and_then_the_pool():
    with Rig(relays=3) as rig:
        make_a_result_on_ws0(rig)
        rig.cli("fleet", "disallow", "guests", "--worker", "ws0", "--wait", "60s")
        need_the_result(rig)
        rig.cli("fleet", "disallow", "guests", "--worker", "ws1", "--wait", "60s")
        need(not reads(rig, "bob", "cpu/S1", "S1"), "Bob reads it with no grant")


if __name__ == "__main__":
    main(globals())
