"""A worker is cut off and recovered elsewhere. Node 0 is restored, and node 1 is down as the original returns."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_cut_off_original_does_not_count_a_restored_mirror():
    with Rig(relays=3) as rig:
        line = worker_behind_a_line(rig)
        rig.kill("relay0")
        subprocess.run(["cp", "-a", rig.dir / "relay0", rig.dir / "backup"], check=True)
        rig.start_relay(0)
        rig.cli("run", "w", "spend", "tag=level")
        a_copy_runs_fc1_without_node_2(rig, line)
        if TRIGGER:
            shutil.rmtree(rig.dir / "relay0")
            subprocess.run(["cp", "-a", rig.dir / "backup", rig.dir / "relay0"], check=True)
        rig.start_relay(0), rig.start_relay(2)
        line.is_cut = False
        rig.cli("run", "w", *FC1, user="laptop", ok=False)
        started_once(rig)


main(globals())
