"""Bob looked at Alice's shared run FC1 on his laptop, and then made his own job FC1 on his desktop."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def prepare(rig, seconds):
    rig.add_worker("w", rig.add_user(), tasks=shell_task("cat", 'cat "$1"', "f"))
    rig.add_colleague("bob")
    second_machine(rig, of="bob")
    rig.cli("run", "w", "reagent", "tag=alices", "--key", "FC1", "--reader", "bob")
    if not CONTROL:
        rig.cli("status", "w/FC1", user="laptop")
    rig.cli("submit", "w", "spend", "tag=bobs", f"seconds={seconds}", "--key", "FC1", user="bob")


def case_a_source():
    with Rig() as rig:
        prepare(rig, 0)
        job = rig.job("run", "w", "cat", "f=sealrun://w/FC1/stdout", "--key", "next", user="laptop")
        need(job["stdout"] == "done bobs\n", f"the step {job['state']} on {job['stdout']!r}")


def case_a_cancel():
    with Rig() as rig:
        prepare(rig, 5)
        done = rig.cli("cancel", "w/FC1", user="laptop", ok=False)
        need(done.returncode == 11, f"exit {done.returncode}: {done.stderr.strip()}")


main(globals())
