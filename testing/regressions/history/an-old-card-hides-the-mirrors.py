"""A home whose saved card is out of date must still collect from the mirrors of a worker that is off."""

from steps import *


def repaired(rig):
    def said(*args):
        return json.loads(rig.cli(*args, "--json", ok=False).stdout or "{}")

    worker = said("worker", "status", "--dir", rig.folders["w"])
    mirrors = worker.get("journal", {}).get("mirrors", [])
    return (
        len(mirrors) == 3
        and all(m["state"] == "answering" and m["lag"] == 0 for m in mirrors)
        and not worker["short_of_copies"]
        and all(said("relay", "status", "--dir", rig.dir / f"relay{n}").get("all_clear") for n in range(3))
    )


def bytes_on(rig, node):
    return sum(
        len(file.read_bytes().replace(b"\0", b""))
        for file in (rig.dir / f"relay{node}").rglob("*")
        if file.is_file()
    )


def case_results_are_collected_after_the_host_has_replaced_two_disks():
    for _ in range(3):  # Now and then the third mirror has the results too.
        attempt()


def attempt():
    with Rig(3) as rig:
        rig.add_worker("w", rig.add_user())
        tags = [f"FC{n}" for n in range(6)]
        for tag in tags:
            rig.cli("submit", "w", "reagent", f"tag={tag}", "seconds=0.3", "bytes=90000", "--key", tag)
        until(lambda: len(rig.starts()) == 6, "the runs")
        time.sleep(4)
        # Two mirrors hold the results. Their disks are replaced one at a time, as the hosting guide says.
        for node in sorted(range(3), key=lambda node: bytes_on(rig, node))[1:]:
            empty_node(rig, node)
            time.sleep(1)
            until(lambda: repaired(rig), "the repair")
        if os.environ.get("CONTROL"):
            rig.cli("tasks", "w")  # The home gets a fresh card.
        time.sleep(2)
        stop(rig)
        (rig.dir / "new").mkdir(mode=0o700)
        shutil.copy2(rig.dir / "alice/identity", rig.dir / "new")
        rig.add_user("new")
        for tag in tags[-2:]:
            rig.cli(
                "fetch", f"{rig.addresses['w']}/{tag}", "--out", f"new-{tag}", "--wait", "10s", user="new"
            )
            got = rig.job("fetch", f"w/{tag}", "--out", tag, "--wait", "30s")
            need(
                rig.intact(tag, tag),
                f"all three mirrors are up and a new machine collects {tag}, but after 30 s its own home says {got.get('state')} (exit {got['rc']})",
            )


main(globals())
