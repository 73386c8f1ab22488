"""A fleet's worker moves to the lab's own mirror and dies, and its administrator changes keys. In the control her home knows that mirror."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_administrator_recovers_a_worker_after_rotating_her_key():
    with Rig() as rig:
        fleet_with_a_hub(rig)
        rig.cli("fleet", "status", "--wait", "20s")
        rig.spawn("own", "mirror", "--dir", rig.dir / "own", *rig.relay_flags(None))
        until(lambda: (rig.dir / "own.out").read_text().strip(), "a mirror's address")
        mirror = (rig.dir / "own.out").read_text().split()[0]
        rig.cli("worker", "mirrors", "--dir", rig.dir / "seq", "--use", mirror)
        time.sleep(8)
        if CONTROL:
            rig.cli("tasks", "seq")
        address = rig.cli("worker", "address", "--dir", rig.dir / "seq").stdout.strip()
        rig.kill("seq")
        shutil.rmtree(rig.dir / "seq")
        # Refusing to rotate is right too.
        rotation = rig.cli("rotate-key", ok=False)
        time.sleep(12)
        done = rig.cli("worker", "recover", "--dir", rig.dir / "seq", address, "--mirror", mirror, ok=False)
        need(
            not done.returncode,
            f"`rotate-key` exited with {rotation.returncode}, and then: {done.stderr.strip()[-130:]!r}",
        )


main(globals())
