"""Two of a lab's three mirrors are replaced, one at a time. Later the worker is restored from a backup that still names the old ones."""

from rig import *
from steps import *


def stored(rig, name):
    """The bytes in a mirror's store of journals that are not zeros."""
    return sum(
        len(data := file.read_bytes()) - data.count(0) for file in (rig.dir / name).rglob("journals/*.log")
    )


def case_a_restored_worker_asks_the_journals_members_before_it_gives_up_a_result():
    with Rig(relays=1) as rig:
        env, addresses = fake_clock(rig), {}

        def status():
            return json.loads(rig.cli("worker", "status", "--dir", folder, "--json", ok=False).stdout or "{}")

        def add_mirror(name, urls=None):
            rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(urls))
            until((rig.dir / name / "address").exists, "a mirror's address")
            addresses[name] = (rig.dir / name / "address").read_text().strip()

        def use(*names):
            rig.cli(
                "worker",
                "mirrors",
                "--dir",
                folder,
                *(word for name in names for word in ("--use", addresses[name])),
            )
            until(
                lambda: (
                    sorted(it["address"] for it in status()["journal"]["mirrors"])
                    == sorted(addresses[name] for name in names)
                ),
                "the move",
                60,
            )

        def back_up():
            copy_live("cp", "-aT", folder, rig.dir / "backup")

        rig.add_worker("w", rig.add_user(), tasks=QC, env=env)
        folder = rig.folders["w"]
        rig.cli("run", "w", "spend", "tag=hello")
        (
            add_mirror("a"),
            add_mirror("b"),
            add_mirror("c", Line(rig, rtt_s=0.2).urls),
        )  # The slow one is the witness.
        use("a", "b", "c")
        if not os.environ.get("CONTROL"):
            back_up()
        add_mirror("a2"), use("a2", "b", "c"), rig.kill("a")
        add_mirror("b2"), use("a2", "b2", "c"), rig.kill("b")
        if os.environ.get("CONTROL"):
            back_up()

        for day in (1, 6, 9):
            set_clock(rig, f"+{day}d")
            time.sleep(1.5)
            status()
            time.sleep(3)
            if day == 6:
                rig.cli("submit", "w", "qc", "--key", "K1")
                time.sleep(3)
                before = stored(rig, "c")
                expect_set_up(
                    min(stored(rig, "a2"), stored(rig, "b2")) > before + 80000,
                    "a2 and b2 should be its holders",
                )
        second_machine(rig, "office")
        second_machine(rig)
        confirmed = rig.job("status", "w/K1", user="office")
        need(confirmed["state"] == "succeeded", f"the job should have succeeded: {confirmed}")

        stop(rig)
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        rig.start_worker("w", env)
        time.sleep(8)
        if status().get("state") != "serving":
            # It waits for a and b, which are gone for good. This is what the guide says to do.
            for name in "ab":
                rig.cli("worker", "mirrors", "--dir", folder, "--declare-dead", addresses[name])
        until(lambda: status().get("state") == "serving", "the worker")

        fetched = rig.job("fetch", "w/K1", "--out", "out", "--wait", "30s", user="laptop")
        need(
            fetched["rc"] == 0
            and fetched["outcome_digest"] == confirmed["outcome_digest"]
            and (rig.dir / "out/qc.bin").stat().st_size == 90000,
            f"lost={fetched.get('lost')}, while the members' stores hold {[stored(rig, name) for name in ('a2', 'b2', 'c')]} bytes",
        )


main(globals())
