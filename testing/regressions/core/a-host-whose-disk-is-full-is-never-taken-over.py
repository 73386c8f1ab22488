"""One of three hosts runs the coordinator and a pool, and its disk fills up. The two sound hosts must go on."""

from outside import own_disk
from standbys import *

CONTROL = bool(os.environ.get("CONTROL"))


def three_hosts_with_hub_on(rig, folder):
    rig.add_user(), rig.cli("fleet", "init", "core")
    enrol(rig, "hub", folder)
    rig.folders["hub"] = folder
    rig.start_worker("hub")
    for name in "ws0", "ws1":
        add_fleet_worker(rig, name)
        until(lambda name=name: rig.cli("tasks", name, ok=False).returncode == 0, f"{name} to join", 60)
    rig.cli("fleet", "pool", "cpu", "ws0", "ws1", "--wait", "60s")
    add_host(rig, "b"), add_host(rig, "c"), share(rig)
    works(rig, "before")
    others = "".join((rig.dir / f"{name}.err").read_text() for name in "bc")
    expect_set_up("taking over" not in others, "another host runs a copy")


def need_work(rig):
    """The guide allows 15 s."""
    reagent = rig.spawn(
        "reagent", "run", "ws0", "reagent", "tag=FC", "--key", "FC", "--wait", "45s", "--json"
    )
    pooled = rig.spawn("pooled", "run", "cpu", "spend", "tag=P", "--key", "P", "--wait", "45s", "--json")
    if reagent.wait() | pooled.wait():
        jobs = [json.loads((rig.dir / f"{name}.out").read_text()) for name in ("reagent", "pooled")]
        hosts = rig.job("fleet", "coordinator").get("hosts")
        sys.exit(f"after 45 s: {[(job.get('state'), job.get('waiting')) for job in jobs]}; hosts: {hosts}")


def case_full():
    with Rig(relays=3) as rig:
        disk = rig.small_disk(400)
        three_hosts_with_hub_on(rig, disk / "hub")
        if not CONTROL:
            own_disk.fill_with(disk / "filler")
            time.sleep(3)
        need_work(rig)


main(globals())
