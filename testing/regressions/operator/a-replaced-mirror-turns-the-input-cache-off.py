"""One of a lab's three mirrors loses its disk, and is replaced as docs/recovery.md says. Three jobs then share one input.

It must be sent once. CONTROL=1 also declares the old address dead, which that row of the guide does not ask for.
"""

from mirrors import *

CONTROL = os.environ.get("CONTROL") == "1"
BYTES = 8_000_000


def case_a_shared_input_is_sent_once():
    with Rig() as rig:
        own, line = [mirror(rig, f"m{number}") for number in range(3)], Line(rig)
        rig.add_worker(
            "w", rig.add_user(urls=line.urls), tasks=shell_task("digest", 'md5sum < "$1"', "reads")
        )
        use(rig, own)
        rig.kill("m0"), shutil.rmtree(rig.dir / "m0")
        lost, own[0] = own[0], mirror(rig, "m0")
        if CONTROL:
            rig.cli("worker", "mirrors", "--dir", "w", "--declare-dead", lost)
        use(rig, own)
        until(lambda: status(rig)["short_of_copies"] == 0, "three copies", 60)
        if CONTROL:
            until(lambda: len(status(rig)["journal"]["mirrors"]) == 3, "the old address to be dropped", 90)
        (rig.dir / "genome").write_bytes(os.urandom(BYTES))
        for number in range(3):
            rig.cli("run", "w", "digest", "reads=genome", "--key", f"S{number}", "--wait", "60s")
        roles = [(it["role"], it["state"]) for it in status(rig)["journal"]["mirrors"]]
        need(
            line.sent["up"] < 1.5 * BYTES,
            f"it was sent {line.sent['up'] / BYTES:.1f} times; the mirrors are {roles}",
        )


main(globals())
