"""Python marks the ends of jobs with no key as seen, although no call has returned them, so a repeat runs them again.
CONTROL=1: they end only after the call."""

import sealrun
from steps import *

CONTROL = os.environ.get("CONTROL")


def repeat(rig, spec):
    with sealrun.Client(rig.dir / "alice") as client, contextlib.suppress(sealrun.AlreadyOpen):
        client.run(spec.worker, spec.task, spec.params)
    tag = spec.params["tag"]
    need(rig.starts()[tag] == 1, f"{tag} ran {rig.starts()[tag]} times, and no call had returned its end")


def case_a_loop_over_as_completed_raises_at_its_first_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        first = sealrun.Spec("w", "spend", {"tag": "a", "seconds": 1})
        second = sealrun.Spec("w", "spend", {"tag": "b", "seconds": 6 if CONTROL else 2})
        with contextlib.suppress(ValueError), sealrun.Client(rig.dir / "alice") as client:
            for _ in client.as_completed(client.submit_many([first, second])):
                time.sleep(3)
                raise ValueError("the analysis of the first job has a bug")
        time.sleep(4)
        repeat(rig, second)


def case_submit_many_returns_only_ids():
    """One of two workers is away for 3 s. Meanwhile the other's job ends."""
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice)
        rig.add_worker("v", alice)
        rig.cli("tasks", "v")
        rig.kill("v")
        threading.Timer(3, rig.start_worker, ["v"]).start()
        second = sealrun.Spec("w", "spend", {"tag": "b", "seconds": 15 if CONTROL else 0.5})
        with sealrun.Client(rig.dir / "alice") as client:
            client.submit_many([sealrun.Spec("v", "spend", {"tag": "a"}), second])
        until(lambda: rig.starts()["b"], "its start")
        repeat(rig, second)


main(globals())
