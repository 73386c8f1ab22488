"""Jobs that a member may not start hold its slots in the pool's books, so nobody's other tasks run on the idle members.

CONTROL=1 sends the waiting jobs straight to the members, where they hold up nobody.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def others_go_on(rig, names, task):
    rows = [f"{names[row % len(names)] if CONTROL else 'cpu'},{task},K{row}" for row in range(8)]
    rig.cli("fleet", "pause", "cpu", "--wait", "60s")
    rig.cli("batch", rig.sheet(["worker,task,key", *rows]), "--leave", "--wait", "60s", ok=False)
    # The pause only makes the rows set out together.
    rig.cli("fleet", "resume", "cpu", "--wait", "60s")
    time.sleep(5)
    job = rig.job("run", "cpu", "spend", "tag=bob", "--wait", "60s", user="bob")
    running = [rig.job("worker", "status", "--dir", name)["running"] for name in names]
    need(
        job["state"] == "succeeded",
        f"after 60 s, Bob's job of another task is {job['state']}, and the members run {running}",
    )


def case_a_covered_script_is_edited():
    with Rig() as rig:
        (script := rig.lab / "segment.sh").write_text("echo one\n")
        names = make_pool(
            rig, [2, 2], f'[tasks.segment]\ncommand = ["sh", "{script}"]\ncovers = ["{script}"]\n'
        )
        invite(rig, "bob"), rig.cli("run", "cpu", "spend", "tag=first", "--wait", "60s", user="bob")
        script.write_text("echo second\n")
        others_go_on(rig, names, "segment")


main(globals())
