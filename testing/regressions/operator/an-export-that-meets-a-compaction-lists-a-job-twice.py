"""A week ends while `worker export` is between two of its calls, which a proxy holds apart. CONTROL=1 lets no time pass."""

from steps import *


def read_all(stream):
    return b"".join(iter(lambda: stream.recv(1 << 16), b""))


def case_each_job_is_listed_once():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), env=fake_clock(rig))
        for row in range(30):
            rig.cli("submit", "w", "reagent", f"tag=K{row}", "--key", f"K{row}")
        until(lambda: len(rig.starts()) == 30, "the jobs")
        journal = lambda: json.loads(rig.cli("worker", "status", "--dir", "w", "--json").stdout)["journal"]

        def pass_to(days):
            for day in () if os.environ.get("CONTROL") else days:
                set_clock(rig, f"+{day}d"), time.sleep(1.5), journal()

        pass_to(range(1, 7))
        os.chdir(rig.dir / "w")
        os.link("admin.sock", "real.sock")
        door = socket.create_server("door.sock", family=socket.AF_UNIX)
        os.rename("door.sock", "admin.sock")
        export = rig.spawn("export", "worker", "export", "--dir", "w", "--json")
        with door.accept()[0] as near, socket.socket(socket.AF_UNIX) as far:
            os.rename("real.sock", "admin.sock")
            far.connect("admin.sock"), far.sendall(read_all(near)), far.shutdown(socket.SHUT_WR)
            first_part = read_all(far)
            pass_to(range(7, 10))
            near.sendall(first_part)
        expect_set_up(export.wait() == 0, "the export gave up")
        jobs = [row["job"] for row in json.loads((rig.dir / "export.out").read_text())]
        need(len(jobs) == len(set(jobs)) == 30, f"{len(set(jobs))} jobs have {len(jobs)} rows")


main(globals())
