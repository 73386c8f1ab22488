"""The host's word counts only for a running mirror that knows of no restore."""

from chores import *


def case_it_is_refused_for_a_stopped_node_and_for_a_copied_store():
    with site() as rig:
        vouch = lambda: rig.cli("relay", "vouch", "--dir", rig.dir / "relay0", ok=False)
        rig.off("w"), rig.off("relay2"), rig.off("relay0", reboot=True)
        said = vouch()
        need(said.returncode == 1 and "no mirror is running" in said.stderr, f"it says {said.stderr!r}")
        if not CONTROL:
            (rig.dir / "relay0").rename(rig.dir / "backup")
            subprocess.run(["cp", "-a", rig.dir / "backup", rig.dir / "relay0"], check=True)
        rig.start_relay(0)
        until(lambda: "no mirror is running" not in vouch().stderr, "the mirror")
        said = vouch()
        is_refused = said.returncode == 1 and "copied or restored" in said.stderr
        need(said.returncode == 0 if CONTROL else is_refused, f"it says {said.stderr!r}")


main(globals())
