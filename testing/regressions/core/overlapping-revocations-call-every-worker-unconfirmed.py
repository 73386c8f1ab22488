"""An administrator revokes two people with `--wait`, from one home. The commands overlap, since one worker is slow."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_two_revocations():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig)
        add_fleet_worker(rig, "ws0")
        until(lambda: rig.cli("tasks", "ws0", ok=False).returncode == 0, "ws0 to join", 60)
        invite(rig, "bob"), invite(rig, "eve")
        rig.processes["ws0"].send_signal(signal.SIGSTOP)
        threading.Timer(4, rig.processes["ws0"].send_signal, [signal.SIGCONT]).start()
        began = time.monotonic()
        first = rig.spawn("first", "fleet", "revoke", "bob", "--wait", "60s", "--json")
        first.wait() if CONTROL else time.sleep(1.5)
        rig.cli("fleet", "revoke", "eve", "--wait", "60s", ok=False)
        code, seconds = first.wait(), time.monotonic() - began
        unconfirmed = json.loads((rig.dir / "first.out").read_text())["unconfirmed"]
        need(
            code == 0 and not unconfirmed,
            f"exit {code} after {seconds:.0f} s of 60, with {unconfirmed} unconfirmed",
        )


main(globals())
