"""Two nodes keep running, cut off from the third, whose host forgets them. Users can still reach them."""

from cuts import CutRig
from replaced import *


def case_a_job_has_one_outcome_on_both_sides_of_a_cut():
    with CutRig(3) as rig:
        rig.wait_for_the_cluster()
        rig.add_worker("w", rig.add_user())
        ended = succeed_without(rig, "relay2")
        if TRIGGER:
            rig.split({2})
        rig.start_relay(2)
        if TRIGGER:
            for url in rig.urls[:2]:
                rig.cli("relay", "forget", "--dir", rig.dir / "relay2", url, ok=False)
        for user, urls in (("alice", rig.urls[2:]), ("laptop", rig.urls[2:]), ("third", rig.urls[:2])):
            rig.cli("init", *rig.relay_flags(urls), user=user)
        return need_no_other_outcome(rig, ended, recover(rig, out_of_reach=rig.urls[:2]), were_away=False)


main(globals())
