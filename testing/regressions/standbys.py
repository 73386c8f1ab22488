"""A fleet whose coordinator and pool `cpu` are shared by `hub`, `b` and `c`. Only `ws0` and `ws1` run tasks."""

from pools import *

HOSTS = ("hub", "b", "c")


def add_host(rig, name):
    enrol(rig, name, name)
    rig.start_worker(name)
    until(lambda: rig.cli("fleet", "status", name, ok=False).returncode == 0, f"{name} to join", 60)


def one_host(rig):
    make_pool(rig, [2, 2])
    add_host(rig, "b"), add_host(rig, "c")


def share(rig, *hosts):
    rig.cli("fleet", "coordinator", *(hosts or HOSTS), "--wait", "90s")


def three_hosts(rig):
    one_host(rig), share(rig)


def await_ready(rig, hosts=HOSTS):
    def ready():
        return {it["name"] for it in rig.job("fleet", "coordinator").get("hosts", []) if it["ready"]}

    until(lambda: ready() == set(hosts), f"{hosts} to be ready", 90)


def works(rig, name):
    """A reagent, a pool's job and an edit of the roster. Returns the seconds that they took."""
    began = time.monotonic()
    rig.cli("run", "ws0", "reagent", f"tag=FC-{name}", "--key", f"FC-{name}", "--wait", "60s")
    rig.cli("run", "cpu", "spend", f"tag=P-{name}", "--key", f"P-{name}", "--wait", "60s")
    need(not rig.job("fleet", "allow", f"group-{name}")["left"], "an edit was only left")
    return time.monotonic() - began


def nothing_is_forgotten(rig):
    """From a home that knows of no job."""
    invite(rig, "witness")
    for key in [key for key in rig.starts() if key.startswith("FC-")]:
        again = rig.job("run", "ws1", "reagent", f"tag={key}", "--key", key, "--wait", "60s", user="witness")
        need(again.get("state") == "conflict", f"{key} again: {again}")
    listed = rig.cli("jobs", "--worker", "cpu", "--json").stdout
    need(all(key in listed for key in rig.starts() if key.startswith("P-")), f"the pool lists {listed}")
    need(set(rig.starts().values()) == {1}, f"starts: {dict(rig.starts())}")


def start_after_a_reboot(rig, name):
    rig.start_worker(name, {"SEALRUN_RUNTIME_DIR": tempfile.mkdtemp(dir=rig.dir)})
