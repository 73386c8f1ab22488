"""A lab goes back to the relay's mirrors with `--use-relay`, waits for the move, and switches its own off. The worker is then
restored from an earlier backup. CONTROL=1 takes the backup after the move."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def restore(is_killed):
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        at = ("--dir", rig.dir / "w")
        journal = lambda: json.loads(rig.cli("worker", "status", *at, "--json").stdout)["journal"]
        seats = lambda: [it["seat"] is not None for it in journal()["mirrors"]]
        back_up = lambda: (
            stop(rig),
            subprocess.run(["cp", "-a", rig.dir / "w", rig.dir / "backup"], check=True),
            start(rig),
        )
        use = []
        for name in "abc":
            rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
            until((rig.dir / name / "address").exists, "a mirror")
            use += ["--use", (rig.dir / name / "address").read_text().strip()]
        rig.cli("worker", "mirrors", *at, *use)
        until(lambda: seats() == [False] * 3, "set-up: the move", 120)
        CONTROL or back_up()
        rig.cli("worker", "mirrors", *at, "--use-relay")
        until(lambda: seats() == [True] * 3, "set-up: the move back", 200)
        CONTROL and back_up()
        for name in "abc":
            rig.kill(name)
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        stop(rig)
        shutil.rmtree(rig.dir / "w"), (rig.dir / "backup").rename(rig.dir / "w")
        if is_killed:
            # From one mirror it can copy the journal, but win no term.
            rig.kill("relay1"), rig.kill("relay2"), rig.start_worker("w")
            status = lambda: rig.cli("worker", "status", *at, ok=False).returncode == 0
            until(lambda: status() and seats() == [True] * 3, "set-up: the copy", 60)
            rig.kill("w"), rig.start_relay(1), rig.start_relay(2)
        rig.start_worker("w")
        job = rig.job("run", "w", "spend", "tag=after", "--wait", "40s")
        need(job["rc"] == 0, f"all its members answer, but the worker waits for {journal()['waiting_for']}")


def case_a_restored_worker_catches_up_from_the_relays_mirrors():
    restore(is_killed=False)


def case_it_is_killed_once_it_has_copied_the_journal():
    restore(is_killed=True)


main(globals())
