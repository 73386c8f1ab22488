"""A lab has replaced a dead mirror by the guide. Later the worker is killed while it seals a result. CONTROL=1 leaves the dead mirror a member."""

from steps import *


def mirrors(rig):
    return json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)["journal"][
        "mirrors"
    ]


def use(rig, addresses):
    rig.cli(
        "worker",
        "mirrors",
        "--dir",
        rig.folders["w"],
        *(word for address in addresses for word in ("--use", address)),
    )
    until(
        lambda: {it["address"] for it in mirrors(rig) if it["role"] == "member"} == set(addresses),
        "the change of mirrors",
        60,
    )
    time.sleep(3)


def case_a_restarted_worker_stores_a_result_although_a_former_mirror_is_dead():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        own = []
        for name in ("m0", "m1", "m2", "m3"):
            rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
            until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "the mirror's address")
            own.append((rig.dir / f"{name}.out").read_text().strip())
        use(rig, own[:3])
        rig.kill("m0")
        if os.environ.get("CONTROL") != "1":
            use(rig, own[1:])
        rig.job("submit", "w", "reagent", "tag=run", "bytes=400000000", "--key", "K")
        end, parts = time.monotonic() + 60, lambda: list((rig.folders["w"] / "blobs").glob("*.part"))
        while not any(path.stat().st_blocks * 512 > 40e6 for path in parts()):
            need(time.monotonic() < end, "the sealing was missed; run this again")
            time.sleep(0.002)
        rig.kill("w")
        need(parts(), "the sealing was missed; run this again")
        start(rig)
        job = rig.job("wait", "w/K", "--out", "out", "--wait", "50s")
        need(
            job["state"] == "succeeded" and rig.intact("run", "out"),
            f"50 s after the restart the job is {job['state']} ({job['waiting']}), with the mirrors {[(it['role'], it['state']) for it in mirrors(rig)]}",
        )


if __name__ == "__main__":
    main(globals())
