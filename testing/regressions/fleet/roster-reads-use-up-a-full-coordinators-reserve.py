"""On a full disk, the coordinator's host can still delete a result, however often workers read the roster.
A worker reads every 5 minutes, so this makes `seq`'s call itself, as often as 500 workers do in 80 minutes.
CONTROL=1 makes it three times."""

from claims import *

READS = 3 if os.environ.get("CONTROL") == "1" else 8000


def read_the_roster(rig, host):
    worker = Identity.read(rig.dir / "seq/identity")
    with link.dial([f"--relay={rig.urls[0]}"], worker) as line, contextlib.suppress(TimeoutError):
        session = Session(worker, host, line.look_up(host)[1])
        head = [0, bytes(32)]
        for number in range(READS):
            call = [COORDINATOR, [number, 0, [LOG, [head, [], []]]]]
            line.send(link.datagram(host, wire.encode(session.call([call]))))
            reply = next(it[2] for it in line.heads() if it[0] == link.DELIVER)
            if number == 0:
                kind, page = open_reply(session.key, wire.decode(reply)[1])[0][2]
                head = page[0] if kind == LOG else head


def case_a_deletion_frees_the_disk_and_the_fleet():
    with Rig() as rig:
        rig.add_user(), rig.cli("fleet", "init", "core")
        disk = rig.small_disk(200)
        enrol(rig, "hub", "disk/hub")
        hub = rig.folders["hub"] = disk / "hub"
        with open(hub / "worker.toml", "a") as config:
            config.write(rig.counted_tasks())
        rig.start_worker("hub"), add_fleet_worker(rig, "seq")
        rig.cli("run", "hub", "spend", "tag=A", "bytes=50000000", "--key", "A")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm")
        # The worker gives up its ballast in steps.
        for _ in range(8):
            subprocess.run(f"cat /dev/zero >> {disk}/fill", shell=True, capture_output=True)
            time.sleep(1)
        read_the_roster(rig, from_text(rig.cli("worker", "address", "--dir", hub).stdout.strip()))
        reserve = (hub / "journal/reserve").stat().st_size
        deleted = rig.cli("delete", "hub/A", ok=False)
        job = rig.job("run", "seq", *FC1[:-1], "5s" if deleted.returncode else "60s")
        need(
            deleted.returncode == 0 and job["state"] == "succeeded",
            f"the reserve has {reserve} bytes, `delete` says {deleted.stderr.strip()!r}, "
            f"and FC1 on seq is {job['state']}, {job['waiting']}",
        )


main(globals())
