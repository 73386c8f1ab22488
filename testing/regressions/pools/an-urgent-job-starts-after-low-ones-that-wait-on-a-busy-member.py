"""A member's four slots are taken by jobs that name it. Alice sends low jobs to the pool, and later an urgent one.

When a slot comes free, the urgent one must have it. CONTROL=1 fills the slots through the pool.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_behind_other_work():
    with Rig() as rig:
        make_pool(rig, [4])
        invite(rig, "bob")
        for number in range(4):
            rig.cli(
                "submit", "cpu" if CONTROL else "ws0", "spend", f"tag=bob{number}", "seconds=held", user="bob"
            )
        until(lambda: len(rig.starts()) == 4, "the member to be busy", 60)
        for number in range(6):
            rig.cli("submit", "cpu", "spend", f"tag=low{number}", "seconds=2", "--priority", "low")
        time.sleep(2)
        urgent = rig.job("submit", "cpu", "spend", "tag=urgent", "--priority", "urgent")
        time.sleep(10)
        rig.let_end("bob0")
        rig.cli("wait", urgent["job"], "--wait", "60s")
        order = rig.counter.read_text().split()[4:]
        need(order[0] == "urgent", f"10 s after it was accepted, the starts were {order}")


main(globals())
