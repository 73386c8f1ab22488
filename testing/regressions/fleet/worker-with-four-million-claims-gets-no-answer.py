"""A worker has claimed and freed 4.2 million keys in its life, which a program with its key stands in for."""

from claims import *

TRIGGER = not os.environ.get("CONTROL")


def case_old_freed_claims_do_not_stop_a_workers_reagents():
    with Rig() as rig:
        fleet(rig)
        member = Member(rig, rig.cli("fleet", "invite", "ada").stdout.strip())
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm")
        worker = Identity.read(rig.dir / "seq/identity")
        for _ in range(1024 if TRIGGER else 100):
            member.claim(worker, [1, FREE], [random.randbytes(16) for _ in range(4096)])
        rig.cli("run", "seq", "spend", "tag=unkeyed", "--wait", "20s")
        job = rig.job("run", "seq", *FC1)
        need(job["state"] == "succeeded", f"after 30 s the job is {job['state']}: {job['waiting']}")


main(globals())
