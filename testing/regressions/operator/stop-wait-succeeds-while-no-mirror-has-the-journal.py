"""The only node's disk is replaced, and the worker is copying its journal, which holds 100 small results, over a slow line.
Its administrator runs `worker stop --wait`, and gives the folder up if that exits with 0. CONTROL=1 lets the copy end first."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_stop_that_succeeds_leaves_small_results_on_the_mirrors():
    with Rig() as rig:
        line = worker_behind_a_line(rig, QC)
        leave_uncollected(rig, 100)
        second_machine(rig)
        status = lambda: rig.job("worker", "status", "--dir", rig.folders["w"])
        mirrors = lambda *roles: {
            it["address"] for it in status()["journal"]["mirrors"] if it["role"] in roles
        }
        time.sleep(3)
        before, line.bytes_per_s = mirrors("member"), 0 if CONTROL else 100_000
        empty_node(rig, 0)
        until(lambda: mirrors("member", "joining") - before, "the new mirror")
        CONTROL and until(lambda: not mirrors("member") & before, "the copy", 60)
        short = status()["short_of_copies"]
        stopped = rig.cli("worker", "stop", "--wait", "--dir", rig.folders["w"], ok=False)
        if stopped.returncode:
            return "the stop warned"
        shutil.rmtree(rig.folders["w"])
        recover = rig.spawn("recover", "worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
        with contextlib.suppress(subprocess.TimeoutExpired):
            recover.wait(30)
        said = (rig.dir / "recover.err").read_text().strip()[-250:]
        need(
            recover.poll() == 0,
            f"short_of_copies was {short}, and the stop said {stopped.stderr.strip()!r}. Then recover: {said}",
        )
        start(rig)
        rig.cli("fetch", "w/K99", "--out", "got", "--wait", "20s", user="laptop")


main(globals())
