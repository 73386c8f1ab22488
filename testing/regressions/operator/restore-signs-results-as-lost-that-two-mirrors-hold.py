"""A lab goes from one mirror of its own to three. More than a week later the worker is restored from a backup that names only the first.
All three mirrors are up and intact. With RECOVER=1 the folder is lost instead, and `worker recover` is given only that first mirror."""

from steps import *

CONTROL, RECOVER = os.environ.get("CONTROL") == "1", os.environ.get("RECOVER") == "1"


def mirror(rig, name):
    rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
    until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
    return (rig.dir / f"{name}.out").read_text().split()[0]


def is_level_on(rig, own):
    done = rig.cli("worker", "status", "--dir", rig.folders["w"], "--json", ok=False)
    rows = json.loads(done.stdout)["journal"]["mirrors"] if done.returncode == 0 else []
    return {(row["address"], row["role"], row["state"], row["lag"]) for row in rows} == {
        (address, "member", "answering", 0) for address in own
    }


def days(rig, first, last):
    for day in range(first, last + 1):
        set_clock(rig, f"+{day}d")
        time.sleep(1.5)
        rig.cli("worker", "status", "--dir", rig.folders["w"], ok=False)
    time.sleep(4)


def case_a_restored_worker_gets_the_results_that_its_mirrors_hold():
    with Rig(relays=3) as rig:
        clock, own = fake_clock(rig), [mirror(rig, f"m{index}") for index in range(3)]
        rig.add_worker("w", rig.add_user(), env=clock)
        folder = rig.folders["w"]

        def use(own):
            rig.cli(
                "worker",
                "mirrors",
                "--dir",
                folder,
                *[word for address in own for word in ("--use", address)],
            )
            until(lambda: is_level_on(rig, own), "the change of mirrors")
            time.sleep(1)

        use(own if CONTROL else own[:1])
        subprocess.run(["cp", "-a", folder, rig.dir / "backup"], capture_output=True)
        use(own)
        rig.cli("run", "w", "spend", "tag=old")
        days(rig, 1, 5)

        # The first mirror is slow for a moment, so these results go to the other two.
        keys = [f"FC{index}" for index in range(4)]
        rig.processes["m0"].send_signal(signal.SIGSTOP)
        for key in keys:
            rig.cli("run", "w", "reagent", f"tag={key}", "bytes=20000", "--key", key)
        rig.processes["m0"].send_signal(signal.SIGCONT)
        for key in (keys := keys + [f"FC{index}" for index in range(4, 8)])[4:]:
            rig.cli("run", "w", "reagent", f"tag={key}", "bytes=20000", "--key", key)
        days(rig, 6, 9)
        until(lambda: is_level_on(rig, own), "the mirrors are level")

        rig.kill("w")
        time.sleep(1)
        shutil.rmtree(folder)
        if RECOVER:
            named = [word for address in (own if CONTROL else own[:1]) for word in ("--mirror", address)]
            rig.cli("worker", "recover", "--dir", folder, "w", *named)
        else:
            subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        rig.start_worker("w", clock)
        until(lambda: is_level_on(rig, own), "the worker", 60)

        second_machine(rig)
        jobs = {
            key: rig.job("fetch", f"w/{key}", "--out", key, "--wait", "15s", user="laptop") for key in keys
        }
        missing = [key for key in keys if not rig.intact(key, key)]
        need(
            not missing,
            f"{len(missing)} of {len(keys)} results, 4 days old, are gone: {missing and jobs[missing[0]].get('error')}",
        )


main(globals())
