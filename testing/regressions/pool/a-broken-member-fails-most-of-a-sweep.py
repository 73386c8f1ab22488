"""One of three members lacks what a task needs, and so is the quickest. It must be set aside and named.

The failed rows are then retried, and the member is taken out of the pool and put back once it is mended.
"""

from pools import *


def case_it_is_set_aside():
    with Rig() as rig:
        make_pool(rig, [2, 2, 2], TOOL)
        for member in ("ws0", "ws1"):
            give_tool(rig, member, "sleep 0.2")
        give_tool(rig, "ws2", "exit 1")
        sheet = plate(rig, 80)
        failed = in_state(batch(rig, sheet), "failed")
        need(5 <= len(failed) <= 12, f"{len(failed)} rows failed")
        for command in (["workers"], ["fleet", "status"]):
            done = rig.cli(*command, ok=False)
            need(
                "cpu has set ws2 aside for tool" in done.stdout + done.stderr, f"{command} said {done.stdout}"
            )

        jobs = batch(rig, sheet, "--retry-failed")
        need(len(in_state(jobs, "succeeded")) == 80, f"the retry left {in_state(jobs, 'failed')}")
        need(
            {it["replaces"] for it in jobs} - {None} == {it["job"] for it in failed}, "other jobs were named"
        )
        need(sum(rig.starts().values()) == 80 + len(failed), f"starts: {dict(rig.starts())}")

        give_tool(rig, "ws2", "sleep 0.2")
        rig.cli("fleet", "pool", "cpu", "--remove", "ws2", "ws0", "--wait", "60s")
        await_members(rig, "ws1")
        for slip in (["cpu", "--add", "ws9"], ["cpu", "--remove", "ws9"], ["gpu", "--add", "ws0"], ["cpu"]):
            need(rig.cli("fleet", "pool", *slip, ok=False).returncode, f"{slip} was taken")
        rig.cli("fleet", "pool", "cpu", "--add", "ws2", "--wait", "60s")
        await_members(rig, "ws1", "ws2")
        need("aside" not in rig.cli("workers").stdout, "it is still set aside")


main(globals())
