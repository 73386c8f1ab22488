"""One of three nodes loses its links to both others, which still reach each other. It may be the last node alive, so `/readyz` goes on
answering 200. `/readyz/quorum` must tell it from the others, and take it back once the cut is mended."""

from cuts import *


def case_only_the_quorum_check_drops_a_node_that_is_cut_off_from_all():
    with CutRig(3) as rig:
        answers = lambda path: [rig.get(index, path)[0] for index in range(3)]
        rig.wait_for_the_cluster()
        rig.split({0})
        time.sleep(20)
        ready, with_quorum = answers("/readyz"), answers("/readyz/quorum")
        need(
            (ready, with_quorum) == ([200, 200, 200], [503, 200, 200]),
            f"20 s after the cut /readyz answers {ready}, and /readyz/quorum {with_quorum}",
        )
        rig.cuts.clear()
        until(lambda: answers("/readyz/quorum") == [200] * 3, "the node to be taken back")


main(globals())
