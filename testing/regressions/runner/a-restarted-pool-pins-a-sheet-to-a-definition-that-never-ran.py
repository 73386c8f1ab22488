"""A sheet's only row waits on a pool's member, which is stopped for an update of the task and hands it back. The pool's host is restarted
before that member returns. CONTROL=1 leaves the host running."""

from pools import *


def case_the_row_runs_the_updated_task():
    with Rig() as rig:
        make_pool(
            rig, [1], shell_task("fit", f"echo v1 >> {rig.counter}", more='params.n = { type = "int" }')
        )
        rig.cli("submit", "ws0", "spend", "tag=direct", "seconds=held", "--key", "direct")
        until(rig.starts, "the member's own job", 60)
        sheet = rig.sheet(["worker,task,key,n", "cpu,fit,A,1"])
        rig.spawn("batch", "batch", sheet, "--wait", "300s")
        until(lambda: rig.job("worker", "status", "--dir", "ws0")["queued"], "the member to queue it", 60)
        rig.processes["ws0"].terminate(), rig.processes["ws0"].wait(), rig.let_end("direct")
        time.sleep(3)
        if not os.environ.get("CONTROL"):
            rig.processes["hub"].terminate(), rig.processes["hub"].wait(), rig.start_worker("hub")
        config = rig.dir / "ws0/worker.toml"
        config.write_text(config.read_text().replace("echo v1", "echo v2"))
        rig.start_worker("ws0"), await_members(rig, "ws0")
        job = rig.job("wait", "cpu/A", "--wait", "60s")
        need(job["state"] == "succeeded", f"after 60 s it is {job['state']}, and waits for: {job['waiting']}")


main(globals())
