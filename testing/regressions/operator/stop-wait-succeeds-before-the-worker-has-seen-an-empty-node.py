"""The only node loses its disk, and is back empty. Before the worker has dialled it again, its administrator asks
`worker stop --wait` whether the folder can go. CONTROL=1 asks once the worker has been in touch."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_stop_that_succeeds_leaves_no_result_on_this_disk_alone():
    with Machines(1) as rig:
        line = worker_behind_a_line(rig)
        folder = ("--dir", rig.folders["w"])
        rig.cli("run", "w", *FC1, "bytes=100")
        line.is_cut = not CONTROL  # Holds the worker's pause between two dials open.
        empty_node(rig, 0)
        CONTROL and rig.cli("run", "w", "spend", "tag=later")
        if rig.cli("worker", "stop", "--wait", *folder, ok=False).returncode == 0:
            shutil.rmtree(rig.folders["w"])
            done = rig.cli("worker", "recover", *folder, rig.addresses["w"], ok=False)
            need(done.returncode == 0, f"the stop exited with 0, and then: {done.stderr.strip()!r}")


main(globals())
