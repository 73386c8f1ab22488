"""While one node drains, a healthy worker must still be asked."""

from steps import *


def case_status_asks_the_worker_while_a_node_drains():
    with Rig(4) as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        ended = [rig.job("run", "w", "spend", f"tag=a{n}")["job"] for n in range(40)]
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        for n in range(40):
            rig.cli("submit", "w", "reagent", f"tag=b{n}", "--key", f"FC{n}")
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        until(lambda: len(rig.starts()) == 80, "the runs")
        if not os.environ.get("CONTROL"):
            rig.cli("relay", "drain", "--dir", rig.dir / "relay0")
        time.sleep(8)
        answers = collections.Counter()
        for n, job in enumerate(ended):
            for name, home in (job, "laptop"), (f"w/FC{n}", "alice"):
                got = rig.job("status", name, user=home)
                answers[got.get("state") or got["error"]["code"]] += 1
        need(
            set(answers) == {"succeeded"}, f"`status` of 80 jobs that succeeded 8 s ago said {dict(answers)}"
        )


main(globals())
