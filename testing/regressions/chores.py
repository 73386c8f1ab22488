"""A host's chores, each done by the hosting guide, while the labs' workers stay off."""

import urllib.request
from concurrent.futures import ThreadPoolExecutor

from reboots import *

CONTROL = bool(os.environ.get("CONTROL"))
SIZES = {"FC0": 4096, "FC1": 50_000, "FC2": 400_000, "FC3": 3_000_000}
QUEUE = ["Q0", "Q1", "Q2"]


@contextlib.contextmanager
def site(spare_nodes=0, workers=("w",)):
    """Three nodes. The parties also know where the spare ones will be, as they would through a stable name."""
    secret = Path(tempfile.mkdtemp()) / "secret"
    subprocess.run([BINARY, "relay", "secret", secret], check=True, capture_output=True)
    with RebootRig(relays=3, relay_flags=["--cluster-secret", secret]) as rig:
        # They lie below the ephemeral range, so no connection takes one meanwhile.
        rig.spare_ports = list(range(7403, 7403 + spare_nodes))
        token = rig.cli("relay", "token", "create", "--dir", rig.dir / "relay0", "ox").stdout.strip()
        spares = [f"--relay=ws://127.0.0.1:{port}" for port in rig.spare_ports]
        flags = [*rig.relay_flags(None), *spares, "--token", token]
        rig.relay_flags = lambda _: flags
        owner = rig.add_user()
        for worker in workers:
            rig.add_worker(worker, owner)
            rig.cli("run", worker, "reagent", f"tag=warm-{worker}", "--key", f"warm-{worker}")
        second_machine(rig)
        for worker in set(workers) - {"w"}:
            rig.cli("add", worker, rig.addresses[worker], user="laptop")
        until(lambda: is_all_clear(rig), "the first all-clear")
        yield rig


def each(function, items):
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(function, items))


def nodes(rig):
    return [node for node in range(len(rig.ports)) if f"relay{node}" in rig.processes]


def metric(port, name):
    """`None` if nothing answers on that port."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError):
        lines = opener.open(f"http://127.0.0.1:{port}/metrics").read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"sealrun_{name} "))


def status(rig, node):
    return rig.job("relay", "status", "--dir", rig.dir / f"relay{node}")


@contextlib.contextmanager
def helped_in_the_control(rig):
    absent = [worker for worker in rig.folders if CONTROL and worker not in rig.processes]
    for worker in absent:
        start_and_lead(rig, worker)
    yield
    for worker in absent:
        time.sleep(0.3), rig.off(worker, reboot=True)


def leads(rig, worker):
    return "leading" in rig.cli("worker", "status", "--dir", rig.folders[worker], ok=False).stdout


def start_and_lead(rig, worker):
    rig.start_worker(worker)
    until(lambda: leads(rig, worker), "the worker", 60)


def is_all_clear(rig):
    """Up to 0.5.0 it had the other name."""
    statuses = (status(rig, node) for node in nodes(rig))
    return all(it.get("all_clear", it["may_lose_a_disk"]) for it in statuses)


def all_clear(rig):
    with helped_in_the_control(rig):
        until(lambda: is_all_clear(rig), "the all-clear", 60)


def add_node(rig):
    rig.ports.append(rig.spare_ports.pop(0)), rig.urls.append(f"ws://127.0.0.1:{rig.ports[-1]}")
    rig.start_relay(len(rig.ports) - 1)


def reboot_node(rig, node):
    rig.off(f"relay{node}", reboot=True), rig.start_relay(node)


def replace_disk(rig, node):
    rig.off(f"relay{node}", reboot=True), shutil.rmtree(rig.dir / f"relay{node}"), rig.start_relay(node)


def eject(rig, node):
    rig.cli("relay", "eject", "--dir", rig.dir / f"relay{node}", "--wait", "60s")


def drain(rig, node):
    with helped_in_the_control(rig):
        rig.cli("relay", "drain", "--dir", rig.dir / f"relay{node}", "--wait", "60s")


def retire(rig, node):
    drain(rig, node)
    rig.off(f"relay{node}"), shutil.rmtree(rig.dir / f"relay{node}")
    rig.cli("relay", "forget", "--dir", rig.dir / f"relay{nodes(rig)[0]}", rig.urls[node])


def work_and_switch_off(rig, worker="w"):
    """Leaves results that nobody has collected, and a queue."""
    for name, size in SIZES.items():
        key = worker + name
        rig.cli("submit", worker, "reagent", f"tag={key}", f"bytes={size}", "--key", key)
        until(lambda key=key: rig.job("status", f"{worker}/{key}").get("state") == "succeeded", key)
    rig.cli("worker", "pause", "--dir", rig.folders[worker])
    for name in QUEUE:
        rig.cli("submit", worker, "reagent", f"tag={worker}{name}", "--key", worker + name)
    rig.off(worker, reboot=True)


def check_results(rig, worker="w"):
    """From a home that has never seen them."""
    home = shutil.copytree(rig.dir / "laptop", rig.dir / f"home-{time.monotonic_ns()}").name
    for key in (worker + name for name in SIZES):
        got = rig.job("fetch", f"{worker}/{key}", "--out", home + key, "--wait", "20s", user=home)
        need(got["rc"] == 0 and rig.intact(key, home + key), f"the result of {key} cannot be had: {got}")


def check_return(rig, worker="w", disk_dies=False):
    at = ("--dir", rig.folders[worker])
    if disk_dies:
        shutil.rmtree(rig.folders[worker]), shutil.rmtree(f"{rig.folders[worker]}.jobs", ignore_errors=True)
        recover = rig.spawn("recover", "worker", "recover", *at, rig.addresses[worker])
        until(lambda: recover.poll() is not None, "the recovery", 60)
        need(recover.returncode == 0, "the worker cannot be recovered")
    start_and_lead(rig, worker)
    check_results(rig, worker)
    said = rig.cli("worker", "status", *at).stdout
    need("spent keys" not in said, f"the worker has a gap: {said}")
    rig.cli("worker", "resume", *at)
    queue = [rig.job("wait", f"{worker}/{worker}{name}", "--wait", "30s").get("state") for name in QUEUE]
    need(set(queue) == {"succeeded"}, f"the queued jobs are {queue}")
    for name, size in SIZES.items():
        key = worker + name
        repeat = rig.job("run", worker, "reagent", f"tag={key}", f"bytes={size}", "--key", key, user="laptop")
        first = rig.job("wait", f"{worker}/{key}")
        need(repeat["outcome_digest"] == first["outcome_digest"], f"{key} has two outcomes")
    need(set(rig.starts().values()) == {1}, f"the starts are {rig.starts()}")
