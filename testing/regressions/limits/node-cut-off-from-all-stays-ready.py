"""One of three nodes loses its links to both others, which still reach each other. A load balancer still reaches all three."""

from cuts import *


def case_a_node_that_is_cut_off_from_the_others_is_not_ready():
    with CutRig(3) as rig:
        rig.wait_for_the_cluster()
        rig.split({0})
        if os.environ.get("CONTROL"):
            rig.cuts.remove(frozenset((0, 2)))
        time.sleep(20)
        up, ready = [rig.gauge(index, "peers_up") for index in range(3)], rig.get(0, "/readyz")[0]
        need(
            ready == 503,
            f"20 s after the cut the nodes have {up} peers up, and the first one's /readyz answers {ready}",
        )


main(globals())
