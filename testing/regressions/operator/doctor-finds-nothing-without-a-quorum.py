"""Two of a lab's own three mirrors are down, so the worker can accept nothing."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def mirror(rig, name, *flags):
    (rig.dir / f"{name}.out").unlink(missing_ok=True)
    rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None), *flags)
    until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
    return (rig.dir / f"{name}.out").read_text().split()[0]


def status(rig):
    done = rig.cli("worker", "status", "--dir", rig.folders["w"], "--json", ok=False)
    return (
        json.loads(done.stdout)
        if done.returncode == 0
        else {"state": None, "journal": {"mirrors": [], "waiting_for": None}}
    )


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
    time.sleep(2)


def case_doctor_tells_of_a_worker_that_has_no_quorum():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        use(rig, [mirror(rig, f"m{index}") for index in range(3)])
        if not CONTROL:
            rig.kill("m0"), rig.kill("m1")
        works = rig.cli("run", "w", "spend", "tag=a", "--wait", "20s", ok=False).returncode == 0
        findings = json.loads(rig.cli("doctor", "--dir", rig.folders["w"], "--json", ok=False).stdout)
        is_clean = all(found["ok"] and not found["warning"] for found in findings)
        need(
            works or not is_clean,
            f"no job is accepted, yet doctor has no failure and no warning: {[found['detail'] for found in findings[-2:]]}",
        )


main(globals())
