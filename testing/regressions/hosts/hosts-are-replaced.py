"""Keys, jobs and large results follow the coordinator to other hosts."""

import hashlib

from standbys import *


def large_result(rig, tag):
    rig.cli("submit", "cpu", "spend", f"tag={tag}", "bytes=3000000", "--key", tag)
    until(lambda: rig.job("status", f"cpu/{tag}").get("state") == "succeeded", "a large result", 60)


def case_a_dead_host_is_replaced():
    with Rig(relays=3) as rig:
        one_host(rig), works(rig, "alone"), large_result(rig, "large"), share(rig)
        rig.kill("hub"), works(rig, "without-hub")
        add_host(rig, "d"), share(rig, "b", "c", "d")
        rig.cli("fleet", "pool", "late", "ws1", "--wait", "5s", ok=False), await_ready(rig, ("b", "c", "d"))
        rig.kill("b"), works(rig, "without-b")
        (rig.dir / "reads").write_bytes(reads := os.urandom(3_000_000))
        said = rig.cli("run", "late", "digest", "reads=reads", "--wait", "60s").stdout
        need(hashlib.md5(reads).hexdigest() in said, f"a large input gave {said}")
        rig.cli("fetch", "cpu/large", "--out", "out", "--wait", "60s")
        need(rig.intact("large", "out"), "the large result is damaged")
        nothing_is_forgotten(rig)


def case_a_running_host_is_replaced_and_retired():
    with Rig() as rig:
        three_hosts(rig), works(rig, "before"), add_host(rig, "d")
        retire = ("worker", "retire", "--dir", rig.dir / "hub")
        need("one of three" in rig.cli(*retire, ok=False).stderr, "a host could be retired")
        share(rig, "b", "c", "d")
        rig.cli(*retire)
        rig.kill("c"), works(rig, "after"), nothing_is_forgotten(rig)


def case_back_to_one_and_a_recovery():
    with Rig() as rig:
        three_hosts(rig), works(rig, "shared")
        rig.cli("fleet", "coordinator", "ws1", "--wait", "60s"), works(rig, "alone")
        # No census waits for the coordinator that has handed over.
        rig.cli("fleet", "coordinator", "ws0", "--recover", "--wait", "60s")
        share(rig), works(rig, "again"), nothing_is_forgotten(rig)
        names = {it["name"] for it in rig.job("fleet", "status")["workers"]}
        need(names == {*HOSTS, "ws0", "ws1", "cpu"}, f"the fleet's workers are {names}")


def case_two_hosts_are_gone_for_good():
    with Rig() as rig:
        three_hosts(rig), works(rig, "before")
        rig.kill("hub"), rig.kill("b")
        rig.cli("fleet", "coordinator", "c", "--recover")
        waivers = [word for name in ("hub", "b", "b+c+hub", "cpu") for word in ("--without", name)]
        rig.cli("fleet", "coordinator", *waivers, "--wait", "60s")
        invite(rig, "bob")
        again = rig.job("run", "ws1", "reagent", "tag=x", "--key", "FC-before", "--wait", "60s", user="bob")
        need(again.get("state") == "conflict", f"the key again: {again}")


def case_bad_lists_change_nothing():
    with Rig() as rig:
        one_host(rig), rig.kill("c")
        for words, why in [
            (("hub", "b"), "three different"),
            (("hub", "b", "b"), "three different"),
            (("hub", "b", "cpu"), "is a pool"),
            (("hub", "b", "nobody"), "no worker"),
            (("hub", "b", "c"), "does not answer"),
            (("hub", "b", "ws0", "--recover"), "one worker first"),
        ]:
            done = rig.cli("fleet", "coordinator", *words, ok=False)
            need(done.returncode != 0 and why in done.stderr, f"{words}: {done.stderr}")
        shown = rig.job("fleet", "coordinator")
        need((shown["coordinator"], shown["hosts"]) == ("hub", []), f"{shown}")


main(globals())
