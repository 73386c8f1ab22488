"""A user with 600 uncollected results of 90 KB rotates her key. Once that is done, the worker, 40 ms from the relay, is
stopped with `--wait`, and she fetches on her laptop. CONTROL=1 leaves the rotation out."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_results_can_be_collected_while_the_worker_is_off():
    with Rig() as rig:
        line = Line(rig)
        rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=QC)
        leave_uncollected(rig, 600)
        time.sleep(5)
        line.rtt_s = 0.04
        CONTROL or rig.cli("rotate-key")
        second_machine(rig)
        time.sleep(5)
        rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "w")
        fetch = lambda row: rig.cli(
            "fetch", f"w/K{row}", "--out", f"out{row}", "--wait", "5s", ok=False, user="laptop"
        )
        failed = [it for it in map(fetch, range(29, 600, 30)) if it.returncode]
        need(
            not failed,
            f"{len(failed)} of 20 results cannot be had: {[it.stderr[-200:] for it in failed[:1]]}",
        )


main(globals())
