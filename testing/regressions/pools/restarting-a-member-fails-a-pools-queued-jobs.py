"""A task's parameter has been renamed on one of two members so far. The other, whose definition the pool uses, is restarted.

The jobs that the pool has accepted must wait for it, and then run. CONTROL=1 leaves the restart out.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"
ALIGN = """[tasks.align]
command = ["sh", "-c", 'sleep 1; echo "$1"', "sh", "{sample}"]
params.sample = { type = "string" }
"""


def case_in_the_middle_of_a_rollout():
    with Rig() as rig:
        make_pool(rig, [1, 1], ALIGN)
        config = rig.dir / "ws1" / "worker.toml"
        config.write_text(config.read_text().replace("sample", "name"))
        rig.cli("worker", "reload", "--dir", "ws1")

        def usual():
            members = rig.job("fleet", "status", "cpu")["members"]
            return [it["name"] for it in members if not it["differing_tasks"]]

        until(lambda: len(usual()) == 1, "the pool to see the difference", 60)
        [member] = usual()
        rig.cli("tasks", "cpu")
        param = {"ws0": "sample", "ws1": "name"}[member]
        jobs = [rig.job("submit", "cpu", "align", f"{param}=S{it}", "--key", f"S{it}") for it in range(12)]
        need(all(it["receipt_digest"] for it in jobs), "not all were accepted")
        if not CONTROL:
            rig.cli("worker", "stop", "--wait", "--dir", member)
            time.sleep(5)
            rig.start_worker(member)
        ended = [rig.job("wait", it["job"], "--wait", "60s") for it in jobs]
        others = [it for it in ended if it["state"] != "succeeded"]
        need(not others, f"{len(others)} of 12 are {others and (others[0]['state'], others[0]['note'])}")


def case_a_reload_without_force():
    """Nothing waits on the member itself. CONTROL=1 changes nothing."""
    with Rig() as rig:
        make_pool(rig, [1], ALIGN)
        rig.cli("fleet", "pause", "cpu", "--wait", "60s")
        jobs = [rig.job("submit", "cpu", "align", f"sample=S{it}", "--key", f"S{it}") for it in range(4)]
        config = rig.dir / "ws0" / "worker.toml"
        config.write_text(config.read_text().replace("sample", "sample" if CONTROL else "name"))
        if rig.cli("worker", "reload", "--dir", "ws0", ok=False).returncode:
            return "the reload is refused"
        time.sleep(4)
        rig.cli("fleet", "resume", "cpu", "--wait", "60s")
        failed = [
            it for job in jobs if (it := rig.job("wait", job["job"], "--wait", "5s"))["state"] == "failed"
        ]
        need(not failed, f"{len(failed)} of 4 failed: {failed and failed[0]['note']}")


main(globals())
