"""The coordinator's host goes back to a backup, and its only mirror cannot bring it up to date. CONTROL=1 restores nothing."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def back_up(rig, name):
    rig.kill(name)
    subprocess.run(["cp", "-a", name, f"{name}.backup"], cwd=rig.dir, check=True)


def restore(rig, name):
    rig.kill(name)
    if TRIGGER:
        shutil.rmtree(rig.dir / name), (rig.dir / f"{name}.backup").rename(rig.dir / name)


def repeat_on_seq(rig, host):
    rig.start_worker("seq")
    until(lambda: "leading" in rig.cli("worker", "status", "--dir", host, ok=False).stdout, host, 90)
    run_new_work(rig, "seq", 90, user="bob")
    end_pauses(rig, "seq"), end_pauses(rig, host)
    rig.job("run", "seq", *FC1[:-1], "10s", user="bob")
    started_once(rig)
    if TRIGGER:
        until(lambda: rig.job("fleet", "coordinator")["awaited"] == ["seq2"], "a wait for seq2", 90)
    stays_spent(rig, "seq", "seq2")


def case_a_worker_that_was_enrolled_after_the_backup():
    with Rig() as rig:
        fleet_with_a_hub(rig), invite(rig, "bob")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", user="bob")
        rig.kill("seq"), back_up(rig, "hub"), back_up(rig, "relay0")
        rig.start_relay(0), rig.start_worker("hub")
        rig.cli("fleet", "coordinator", "--wait", "60s")
        add_fleet_worker(rig, "seq2"), rig.cli("run", "seq2", *FC1), rig.kill("seq2")
        restore(rig, "hub"), restore(rig, "relay0")
        rig.start_relay(0), rig.start_worker("hub")
        repeat_on_seq(rig, "hub")


def case_a_host_that_was_appointed_after_the_backup():
    with Rig() as rig:
        fleet_with_a_hub(rig), invite(rig, "bob"), add_fleet_worker(rig, "server")
        rig.cli("fleet", "status", "--wait", "60s")
        back_up(rig, "server"), back_up(rig, "relay0")
        rig.start_relay(0), rig.start_worker("server")
        rig.cli("fleet", "coordinator", "server", "--wait", "60s")
        rig.kill("hub"), rig.kill("seq")
        add_fleet_worker(rig, "seq2"), rig.cli("run", "seq2", *FC1), rig.kill("seq2")
        restore(rig, "server"), restore(rig, "relay0")
        rig.start_relay(0), rig.start_worker("server")
        rig.cli("add", "server", rig.cli("worker", "address", "--dir", "server").stdout.strip(), user="bob")
        if TRIGGER:
            wait_for_a_gap(rig, rig.dir / "server")
        else:
            rig.cli("run", "server", "spend", "tag=alone", "--wait", "90s", user="bob")
        rig.start_worker("hub")
        repeat_on_seq(rig, "server")


main(globals())
