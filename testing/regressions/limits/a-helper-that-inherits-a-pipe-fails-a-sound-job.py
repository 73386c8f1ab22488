"""A task stops a monitor that has only inherited a pipe as its input, and that takes a second to end. CONTROL=1 gives it none."""

from rig import *

MONITOR = "trap 'sleep 1; exit 143' TERM; while :; do echo 21.5; sleep 0.1; done"


def case_the_job_succeeds():
    with Rig() as rig:
        source = "/dev/null" if os.environ.get("CONTROL") else "<(echo samples)"
        script = (
            f"exec < {source}; ({MONITOR}) <&0 > degrees & until [ -s degrees ]; do sleep 0.1; done; kill $!"
        )
        rig.add_worker("w", rig.add_user(), tasks=shell_task("acquire", script))
        job = rig.job("run", "w", "acquire")
        need(job["state"] == "succeeded", f"the sound job {job['state']}: {job['note']}")


main(globals())
