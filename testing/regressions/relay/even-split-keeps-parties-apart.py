"""Four nodes in two computer rooms lose the line between the rooms. Every worker and user still reaches all four."""

from cuts import *


def case_parties_that_reach_every_node_find_each_other_when_four_nodes_split_in_halves():
    with CutRig(4) as rig:
        rig.wait_for_the_cluster()
        owner, workers, codes = rig.add_user(), [f"w{index}" for index in range(8)], {}
        for name in workers:
            rig.add_worker(name, owner)
            rig.cli("run", name, "spend", f"tag=before-{name}", "--wait", "30s")
        rig.split({0} if os.environ.get("CONTROL") else {0, 1})
        time.sleep(10)

        def run(name, turn):
            codes[name, turn] = rig.job("run", name, "spend", f"tag=after-{name}-{turn}", "--wait", "45s")[
                "rc"
            ]

        threads = [threading.Thread(target=run, args=(name, turn)) for name in workers for turn in range(2)]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        ready, stuck = (
            [rig.get(index, "/readyz")[0] for index in range(4)],
            sum(code != 0 for code in codes.values()),
        )
        need(
            not stuck,
            f"{stuck} of {len(codes)} jobs have not ended 55 s after the cut, and /readyz answers {ready}",
        )


main(globals())
