"""The host does each chore as soon as any node gives the all-clear, while a worker is off. When none does, the host has the
workers run that `relay status` names. In the end the worker's own disk fails, which is the one fault that must be borne."""

from chores import SIZES, site, status
from steps import *

QUEUE = ["Q0", "Q1"]


def work_and_switch_off(rig):
    for key, size in SIZES.items():
        rig.cli("submit", "w", "reagent", f"tag={key}", f"bytes={size}", "--key", key)
        until(lambda key=key: rig.job("status", f"w/{key}").get("state") == "succeeded", key)
    rig.cli("worker", "pause", "--dir", rig.folders["w"])
    for key in QUEUE:
        rig.cli("submit", "w", "reagent", f"tag={key}", "--key", key)
    stop(rig)


def get_the_all_clear(rig, is_clear, ask):
    """Returns whether the worker had to run."""
    with contextlib.suppress(SystemExit):
        until(is_clear, "", 15)
        return False
    short = status(rig, ask)["short_of_copies"]
    named = [(it["institute"], it["count"], it["workers"][0]["worker"]) for it in short]
    need(named == [("ox", 1, rig.addresses["w"])], f"with no all-clear, node {ask} names {short}")
    start(rig)
    until(is_clear, "the all-clear, with the worker on", 120)
    stop(rig)
    return True


def check_that_nothing_is_lost(rig):
    shutil.rmtree(rig.folders["w"])
    recover = rig.spawn("recover", "worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
    until(lambda: recover.poll() is not None, "the recovery", 90)
    need(recover.returncode == 0, "the worker cannot be recovered")
    start(rig)
    for key in SIZES:
        got = rig.job("fetch", f"w/{key}", "--out", key, "--wait", "30s", user="laptop")
        need(got["rc"] == 0 and rig.intact(key, key), f"the result of {key} is lost: {got}")
    rig.cli("worker", "resume", "--dir", rig.folders["w"])
    queue = [rig.job("wait", f"w/{key}", "--wait", "30s").get("state") for key in QUEUE]
    need(set(queue) == {"succeeded"}, f"the queued jobs are {queue}")
    rig.cli("run", "w", "reagent", "tag=FC0", "bytes=4096", "--key", "FC0", user="laptop")
    need(set(rig.starts().values()) == {1}, f"the starts are {rig.starts()}")


def replace_disks(rig, nodes):
    last = nodes[0]
    for node in nodes:
        get_the_all_clear(rig, lambda: any(status(rig, it)["all_clear"] for it in range(3)), last)
        empty_node(rig, last := node)
    time.sleep(5)


def case_every_disk_is_replaced_in_turn():
    with site() as rig:
        work_and_switch_off(rig)
        replace_disks(rig, [0, 1, 2])
        check_that_nothing_is_lost(rig)


def case_two_disks_are_replaced_after_the_third_node_was_patched():
    with site() as rig:
        rig.kill("relay2")
        work_and_switch_off(rig)
        rig.start_relay(2)
        replace_disks(rig, [0, 1])
        check_that_nothing_is_lost(rig)


def case_three_new_nodes_replace_the_old_ones():
    with site(spare_nodes=3) as rig:
        work_and_switch_off(rig)
        for node, port in enumerate(rig.spare_ports, 3):
            rig.ports.append(port), rig.urls.append(f"ws://127.0.0.1:{port}")
            rig.start_relay(node)
        runs = 0
        for node in range(3):
            drain = ("relay", "drain", "--dir", rig.dir / f"relay{node}")
            rig.cli(*drain)
            runs += get_the_all_clear(rig, lambda node=node: status(rig, node)["all_clear"], node)
            need(runs, "a node that still holds the journal says that it can go")
            rig.cli(*drain, "--wait", "10s")
            rig.kill(f"relay{node}")
            rig.cli("relay", "forget", "--dir", rig.dir / "relay5", rig.urls[node])
        check_that_nothing_is_lost(rig)


def case_a_drain_that_waits_in_vain_fails_and_names_the_worker():
    with site() as rig:
        stop(rig)
        said = rig.cli("relay", "drain", "--dir", rig.dir / "relay0", "--wait", "10s", ok=False)
        need(said.returncode == 14 and rig.addresses["w"] in said.stderr, f"{said.returncode}: {said.stderr}")


main(globals())
