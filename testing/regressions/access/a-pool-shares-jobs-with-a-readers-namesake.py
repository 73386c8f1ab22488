"""A task's `readers` are the worker's own names. A pool reads them as the fleet's, who may be other people."""

from pools import *

REPORT = shell_task("report", "echo the diagnosis", more='readers = ["bob"]')


def case_a_guest_and_a_student_are_both_called_bob():
    with Rig() as rig:
        make_pool(rig, [1], REPORT)
        # The lab's clinician is no member of the fleet. The student is invited later, by somebody else.
        rig.cli("worker", "allow", "--dir", "ws0", "bob", rig.add_user("clinician"))
        invite(rig, "robert" if os.environ.get("CONTROL") else "bob", home="student")
        rig.cli("fleet", "status", "--wait", "60s")

        def student_reads(worker):
            rig.cli("run", worker, "report", "--key", worker, "--wait", "60s")
            listed = rig.cli("jobs", "--worker", worker, "--shared", "--json", user="student").stdout
            jobs = [it["job"] for it in json.loads(listed)]
            return any(
                "the diagnosis" in rig.cli("logs", job, user="student", ok=False).stdout for job in jobs
            )

        need(not student_reads("ws0"), "the member itself shares the job with the student")
        need(not student_reads("cpu"), "the student has listed Alice's job in the pool, and read its output")


main(globals())
