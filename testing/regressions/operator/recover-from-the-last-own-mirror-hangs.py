"""The worker's disk and two of the lab's own three mirrors are gone. The last is started with --lost, as the guide says."""

from mirrors import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_recover_from_the_last_mirror_ends_or_says_what_it_needs():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        folder, own = rig.folders["w"], [mirror(rig, f"m{index}") for index in range(3)]
        use(rig, own)
        rig.cli("run", "w", "reagent", "tag=a", "--key", "a")
        time.sleep(3)
        rig.kill("w")
        time.sleep(1)
        shutil.rmtree(folder)
        gone = range(1 if CONTROL else 2)
        for index in (*gone, 2):
            rig.kill(f"m{index}")
        mirror(rig, "m2", *[word for index in gone for word in ("--lost", own[index])])

        recover = rig.spawn(
            "recover",
            "worker",
            "recover",
            "--dir",
            folder,
            "w",
            *[word for address in own for word in ("--mirror", address)],
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            recover.wait(60)
        said = (rig.dir / "recover.err").read_text()
        if recover.poll() is None and "declare-dead" in said:
            for index in gone:
                rig.cli("worker", "mirrors", "--dir", folder, "--declare-dead", own[index])
            recover.wait(30)
        need(
            recover.poll() is not None,
            f"`worker recover` has hung for a minute; its last words are {said.strip().splitlines()[-1][28:]!r}",
        )


main(globals())
