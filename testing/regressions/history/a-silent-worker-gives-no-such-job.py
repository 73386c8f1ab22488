"""A worker that does not answer must not be taken for one that has no such job."""

from steps import *


def case_an_accepted_job_is_not_denied_while_its_worker_restarts():
    with Rig(3) as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        job = rig.job("submit", "w", "reagent", "tag=A", "seconds=3", "--key", "FC1")["job"]
        until(rig.starts, "the start")
        if not os.environ.get("CONTROL"):
            stop(rig)
            restart = threading.Timer(2, start, [rig])
            restart.start()
        began = time.monotonic()
        got = rig.job("wait", job, "--wait", "60s", user="laptop")
        took = time.monotonic() - began
        os.environ.get("CONTROL") or restart.join()
        need(
            got.get("error", {}).get("code") != "no_such_job",
            f"after {took:.2f} s, `wait ID --wait 60s` said {got}",
        )


main(globals())
