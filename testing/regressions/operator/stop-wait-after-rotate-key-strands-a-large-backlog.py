"""A user with 4,000 keyed results rotates her key. The worker, on a line of 4 Mbit/s, is then stopped with `--wait`, and she fetches
on her laptop. CONTROL=1 leaves the rotation out."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_results_can_be_collected_while_the_worker_is_off():
    with Rig() as rig:
        line = worker_behind_a_line(rig, shell_task("qc", "echo fine"))
        leave_uncollected(rig, 4000)
        time.sleep(3)
        line.rtt_s, line.bytes_per_s = 0.04, 500_000
        CONTROL or rig.cli("rotate-key")
        second_machine(rig)
        if rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "w", ok=False).returncode:
            return "the stop warned"
        wait = lambda row: rig.cli("wait", f"w/K{row}", "--wait", "3s", ok=False, user="laptop")
        failed = [it for it in map(wait, range(399, 4000, 400)) if it.returncode]
        need(
            not failed,
            f"{len(failed)} of 10 results cannot be had: {[it.stderr[-200:] for it in failed[:1]]}",
        )


main(globals())
