"""A grant is renewed while the worker's line is down. The line returns after the old end, while two nodes are down."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
MAKE = shell_task("make", "echo reads > reads.txt")
USE = shell_task("use", 'cat "$1"', "reads", more="require_key = true")


def use_own_mirrors(rig):
    flags = []
    for name in ("m0", "m1", "m2"):
        rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
        until((rig.dir / f"{name}.out").read_text, "the mirror's address")
        flags += ["--use", (rig.dir / f"{name}.out").read_text().split()[-1]]
    rig.cli("worker", "mirrors", "--dir", rig.dir / "seq", *flags)
    time.sleep(5)


def behind_a_line(rig, own_mirrors=False):
    line = Line(rig)
    rig.add_user()
    found_with_a_hub(rig)
    enrol(rig, "seq")
    config = rig.dir / "seq" / "worker.toml"
    text = config.read_text()
    for url, by_line in zip(rig.urls, line.urls, strict=False):
        text = text.replace(url, by_line)
    config.write_text(text + rig.counted_tasks() + MAKE)
    rig.start_worker("seq")
    add_fleet_worker(rig, "cpu", USE)
    rig.cli("fleet", "status", "--wait", "20s")
    if own_mirrors:
        use_own_mirrors(rig)
    old_end = time.monotonic() + 30
    invite(rig, "bob", "--for", "90d" if CONTROL else "30s")
    return line, old_end


def outage(rig, line, old_end):
    need(time.monotonic() < old_end - 1, "set-up: the renewal came too late")
    rig.kill("relay1"), rig.kill("relay2")
    time.sleep(old_end + 1 - time.monotonic())
    line.is_cut = False
    time.sleep(35)
    rig.start_relay(1), rig.start_relay(2)
    rig.cli("fleet", "status", "--wait", "40s")


def case_a_left_cancel_stops_a_queued_reagent():
    with Rig(relays=3) as rig:
        line, old_end = behind_a_line(rig, own_mirrors=True)
        rig.cli("submit", "seq", "reagent", "tag=FC1", "seconds=20", "--key", "FC1", user="bob")
        rig.cli("submit", "seq", "reagent", "tag=FC2", "--key", "FC2", user="bob")
        line.is_cut = True
        rig.kill("relay0"), rig.start_relay(0)  # So that the relay notices at once.
        time.sleep(3)
        rig.cli("fleet", "allow", "bob", "--for", "90d")
        cancel = rig.job("cancel", "seq/FC2", "--leave", user="bob")
        need(cancel["cancel_left"], f"set-up: {cancel}")
        outage(rig, line, old_end)
        time.sleep(8)
        need(not rig.starts()["FC2"], "bob's grant never lapsed, his cancel was left, and the reagent ran")


def case_a_step_waits_for_its_source():
    with Rig(relays=3) as rig:
        line, old_end = behind_a_line(rig)
        rig.cli("run", "seq", "make", "--key", "S", user="bob")
        line.is_cut = True
        rig.kill("relay0"), rig.start_relay(0)
        time.sleep(3)
        rig.cli("fleet", "allow", "bob", "--for", "90d")
        rig.cli("submit", "cpu", "use", "reads=sealrun://seq/S/reads.txt", "--key", "FC1", user="bob")
        outage(rig, line, old_end)
        job = rig.job("wait", "cpu/FC1", "--wait", "60s", user="bob")
        need(
            job["state"] == "succeeded",
            f"bob's grant never lapsed, but his step is {job['state']}: {job['note']}",
        )


main(globals())
