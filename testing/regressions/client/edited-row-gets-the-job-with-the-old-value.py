"""The lab changes a default. A row that is then edited to ask for the new value gets the job that ran with the old one."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_edited():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        command = ["batch", rig.sheet(["tag,bytes", "x,"]), "--worker", "w", "--task", "spend"]
        rig.cli(*command)
        change_tasks(rig, 'bytes = { type = "int", default = 0 }', 'bytes = { type = "int", default = 5 }')
        if not CONTROL:
            rig.cli(*command)  # It resumes, as it should.
        rig.sheet(["tag,bytes", "x,5"])
        job = json.loads(rig.cli(*command).stdout)
        need(
            job["files"] == ["data.bin"],
            f"the row says bytes=5, and got a job that ran with 0: {job['state']}, {job['params']}",
        )


main(globals())
