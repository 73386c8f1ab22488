"""A node dies while a worker sends a result up a thin line. The upload goes on, and does not start again."""

from steps import *

MB = 1_000_000
TRIGGER = not os.environ.get("CONTROL")


def case_a_holder_dies_during_the_upload():
    """Each node in turn. The bytes take 12 s on the line."""
    waits = []
    for index in range(3):
        with Rig(relays=3) as rig:
            line = Line(rig, rtt_s=0.04, bytes_per_s=10 * MB)
            rig.add_worker("w", rig.add_user(), urls=line.urls)
            began = time.monotonic()
            run = rig.spawn(
                "run", "run", "w", "spend", "tag=S1", "bytes=120000000", "--out", "got", "--wait", "120s"
            )
            until(lambda: line.sent["up"] > 80 * MB, "the upload", 60)
            if TRIGGER:
                rig.kill(f"relay{index}")
            need(run.wait(130) == 0 and rig.intact("S1", "got"), "the result did not come whole")
            waits.append((round(time.monotonic() - began), line.sent["up"] // MB))
    need(
        max(seconds for seconds, _ in waits) <= 18 and max(sent for _, sent in waits) <= 150,
        f"seconds, and MB up the lab's line: {waits}",
    )
    return waits


outrank_other_scripts()
main(globals())
