"""One of a lab's own mirrors loses its disk, and is replaced by the guide. Later the worker crashes while it seals a result."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def mirror(rig, name):
    rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
    until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
    return (rig.dir / f"{name}.out").read_text().split()[0]


def status(rig):
    return json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)


def use(rig, own):
    rig.cli(
        "worker",
        "mirrors",
        "--dir",
        rig.folders["w"],
        *[word for address in own for word in ("--use", address)],
    )
    rows = lambda: {
        (row["address"], row["role"], row["state"], row["lag"])
        for row in status(rig)["journal"]["mirrors"]
        if row["role"] != "former"
    }
    until(lambda: rows() == {(address, "member", "answering", 0) for address in own}, "the change of mirrors")
    time.sleep(3)


def sealed_bytes(rig):
    with contextlib.suppress(OSError):
        return sum(file.stat().st_blocks * 512 for file in (rig.folders["w"] / "blobs").iterdir())
    return 0


def case_a_result_is_stored_after_a_restart_although_a_replaced_mirror_is_gone():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        own = [mirror(rig, name) for name in ("m0", "m1", "m2")]
        use(rig, own)
        if not CONTROL:
            rig.kill("m0")
            shutil.rmtree(rig.dir / "m0")
            use(rig, [mirror(rig, "m0-new"), *own[1:]])
        rig.cli("run", "w", "reagent", "tag=fine", "bytes=300000", "--key", "fine")

        large = rig.cli(
            "submit", "w", "reagent", "tag=large", "bytes=200000000", "--key", "large"
        ).stdout.strip()
        queued = rig.cli("submit", "w", "reagent", "tag=next", "--key", "next").stdout.strip()
        end = time.monotonic() + 60
        while sealed_bytes(rig) < 30e6:
            need(time.monotonic() < end, "set-up: no sealing")
            time.sleep(0.002)
        rig.kill("w")
        need(sealed_bytes(rig) < 190e6, "set-up: the kill came too late")
        rig.start_worker("w")

        job = rig.job("wait", large, "--wait", "60s")
        behind, said = rig.job("wait", queued, "--wait", "10s"), status(rig)
        need(
            (job["state"], behind["state"]) == ("succeeded", "succeeded"),
            f"a minute after the restart the job is {job['state']} ({job['waiting']}), and the next is {behind['state']} ({behind['waiting']}); "
            f"mirrors: {[(row['role'], row['state']) for row in said['journal']['mirrors']]}",
        )


main(globals())
