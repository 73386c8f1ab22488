"""Six nodes fall into three pairs that cannot reach each other. Every worker and user still reaches all six."""

from cuts import *
from zones import each


def case_large_inputs_and_results_get_through_a_cluster_in_three_parts():
    with CutRig(6) as rig:
        rig.wait_for_the_cluster()
        owner, workers, data = rig.add_user(), ["w0", "w1", "w2"], os.urandom(5_000_000)
        (rig.dir / "input").write_bytes(data)
        for name in workers:
            rig.add_worker(name, owner, tasks=shell_task("copy", 'cp "$1" "$SEALRUN_OUT/copy"', "file"))
            rig.cli("run", name, "spend", f"tag=before-{name}", "--wait", "60s")
        if not os.environ.get("CONTROL"):
            rig.split({0, 1}), rig.split({2, 3})
            until(lambda: all(rig.gauge(index, "peers_up") == 1 for index in range(6)), "the cut")
        each(
            lambda w: rig.cli("run", w, "copy", "file=input", "--out", f"out-{w}", "--wait", "120s"), workers
        )
        need(all((rig.dir / f"out-{w}/copy").read_bytes() == data for w in workers), "a result differs")


main(globals())
