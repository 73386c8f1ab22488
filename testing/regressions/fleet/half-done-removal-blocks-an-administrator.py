"""Alice's laptop dies after the first write of `fleet revoke bob`. Bob then has to revoke Ada."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_an_administrator_is_either_removed_or_able_to_edit():
    with Rig() as rig:
        line = Line(rig)
        rig.add_user(urls=line.urls)
        rig.cli("fleet", "init", "core")
        enrol(rig, "seq")
        with open(rig.dir / "seq/worker.toml", "a") as config:
            config.write(rig.counted_tasks())
        rig.start_worker("seq")
        rig.add_user("bob")
        invite(rig, "bob"), invite(rig, "ada")
        rig.cli("fleet", "admin", "bob", "--wait", "20s")
        rig.cli("fleet", "status", user="bob")
        rig.kill("seq")
        time.sleep(2)
        store = lambda: [file.read_bytes() for file in (rig.dir / "relay0").rglob("journals/*.log")]
        before, line.rtt_s = store(), 1.0
        removal = rig.spawn("removal", "fleet", "revoke", "bob")
        until(lambda: store() != before, "the first write")
        line.is_cut = TRIGGER
        rig.kill("removal") if TRIGGER else removal.wait(60)
        time.sleep(2)
        line.rtt_s, line.is_cut = 0, False
        rig.start_worker("seq")
        edit = rig.cli("fleet", "revoke", "ada", "--wait", "20s", user="bob", ok=False)
        rig.cli("run", "seq", *FC1, user="bob", ok=False)
        need(
            edit.returncode == 0 or not rig.starts()["FC1"],
            f"Bob still runs jobs, but cannot revoke Ada: {edit.stderr.strip()[-200:]!r}",
        )


main(globals())
