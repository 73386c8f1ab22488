"""The host that runs a shared pool dies, and another takes over. Three jobs then share one input.

It must be sent once. CONTROL=1 kills a host that only stands by.
"""

from standbys import *

CONTROL = os.environ.get("CONTROL") == "1"
BYTES = 6_000_000


def case_a_shared_input_is_sent_once():
    with Rig() as rig:
        three_hosts(rig), await_ready(rig)
        line = Line(rig)
        invite(rig, "bob"), rig.add_user("bob", line.urls)
        rig.cli("fleet", "allow", "anybody", "--wait", "60s")
        rig.cli("run", "cpu", "spend", "tag=before", "--wait", "60s")
        until(
            lambda: len(rig.job("fleet", "status", "cpu")["journal"]["mirrors"]) == 3, "the move to end", 90
        )
        rig.kill("c" if CONTROL else "hub")
        rig.cli("run", "cpu", "spend", "tag=first", "--wait", "60s", user="bob")
        (rig.dir / "genome").write_bytes(os.urandom(BYTES))
        for number in range(3):
            rig.cli(
                "run", "cpu", "digest", "reads=genome", "--key", f"S{number}", "--wait", "60s", user="bob"
            )
        need(line.sent["up"] < 1.5 * BYTES, f"it was sent {line.sent['up'] / BYTES:.1f} times")


main(globals())
