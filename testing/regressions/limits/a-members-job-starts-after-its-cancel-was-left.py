"""A pool's job waits on a member, the pool's host is switched off, and the job's cancel is left on the mirrors.

CONTROL=1 leaves the host on.
"""

from pools import *


def case_the_host_is_off():
    with Rig() as rig:
        queue_on_a_member(rig)
        is_off = os.environ.get("CONTROL") != "1"
        if is_off:
            rig.cli("worker", "stop", "--wait", "--dir", "hub")
        rig.cli("cancel", "cpu/A", *["--leave"] * is_off, "--wait", "60s", ok=False)
        rig.let_end("direct")
        # It is behind the other in the member's queue.
        rig.cli("run", "ws0", "spend", "tag=later", "--wait", "60s")
        need(not rig.starts()["A"], "it started after its cancel")


main(globals())
