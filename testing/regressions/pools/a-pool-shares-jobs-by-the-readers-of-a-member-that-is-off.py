"""A lab takes `readers = ["bob"]` out of a task on every member that is on. Later jobs must be private.

Which member the pool believes depends on their addresses, so each is off in turn. CONTROL=1 leaves both on, and edits both.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"
SHARED, PRIVATE = 'readers = ["bob"]', "readers = []"


def case_each_member_is_off_in_turn():
    with Rig() as rig:
        names = make_pool(rig, [1, 1], f'[tasks.genotype]\ncommand = ["echo", "secret"]\n{SHARED}\n')
        invite(rig, "bob")

        def edit(members, old, new):
            for name in members:
                config = rig.dir / name / "worker.toml"
                config.write_text(config.read_text().replace(old, new))
                rig.cli("worker", "reload", "--dir", name)
            time.sleep(6)

        for off in names:
            on = [name for name in names if CONTROL or name != off]
            if not CONTROL:
                rig.cli("worker", "stop", "--wait", "--dir", off)
            edit(on, SHARED, PRIVATE)
            job = rig.job("run", "cpu", "genotype", "--wait", "60s")
            need(job["state"] == "succeeded", f"{job}")
            read = rig.cli("wait", job["job"], "--wait", "10s", user="bob", ok=False).stdout
            need(
                "secret" not in read, f"Bob read a job that ran on {job['ran_on']}, whose task shares nothing"
            )
            edit(on, PRIVATE, SHARED)
            if not CONTROL:
                rig.start_worker(off), await_members(rig, *names)


main(globals())
