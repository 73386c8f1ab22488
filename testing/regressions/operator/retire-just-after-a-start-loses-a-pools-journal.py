"""The only node gets a new disk while a pool's host is off. The host is started and retired at once, as the manual's
"start the worker again, and repeat the command" has it. CONTROL=1 lets the pool start first."""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def serves(rig, name):
    rows = rig.job("fleet", "status").get("workers", [])
    return any(it["name"] == name and it.get("state") == "serving" for it in rows)


def case_the_pool_keeps_its_results():
    with Rig() as rig:
        make_pool(rig, [1])
        rig.cli("submit", "cpu", "spend", "tag=A", "--key", "A")
        until(lambda: rig.job("status", "cpu/A")["state"] == "succeeded", "the job", 60)
        # It has a home of its own, which has not seen the job.
        (rig.dir / "laptop").mkdir(mode=0o700)
        shutil.copy2(rig.dir / "alice/identity", rig.dir / "laptop")
        shutil.copytree(rig.dir / "alice/fleets", rig.dir / "laptop/fleets")
        rig.add_user("laptop")
        rig.cli("worker", "stop", "--dir", "hub"), rig.processes.pop("hub").wait()
        empty_node(rig, 0)

        for _ in range(3):
            # The node answers a moment late, so that the order does not depend on this machine's load.
            rig.processes["relay0"].send_signal(signal.SIGCONT if CONTROL else signal.SIGSTOP)
            rig.start_worker("hub")
            if CONTROL:
                until(lambda: serves(rig, "cpu"), "the pool", 60)
            until(
                lambda: not rig.cli("worker", "status", "--dir", "hub", ok=False).returncode, "the host", 60
            )
            retire = rig.spawn("retire", "worker", "retire", "--dir", "hub")
            time.sleep(2), rig.processes["relay0"].send_signal(signal.SIGCONT)
            if retire.wait() == 0:
                break
            rig.kill("hub")
        else:
            return "retire refuses"

        shutil.rmtree(rig.dir / "hub")
        rig.cli("worker", "recover", "--dir", "hub", "hub"), rig.start_worker("hub")
        until(lambda: serves(rig, "cpu"), "the pool", 60)
        job = rig.job("wait", "cpu/A", "--wait", "30s", user="laptop")
        need(
            job.get("state") == "succeeded",
            f"retire said {(rig.dir / 'retire.err').read_text().strip()!r}, "
            f"but the pool's uncollected job is now {job.get('state') or job.get('error')}",
        )


main(globals())
