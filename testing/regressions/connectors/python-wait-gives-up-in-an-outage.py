"""A second machine waits for a running job, with no timeout, while its worker is down for 15 s."""

from concurrent.futures import ThreadPoolExecutor

import sealrun
from rig import *
from steps import second_machine


def case_a_wait_without_a_timeout_lasts_through_an_outage():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        job = rig.job("submit", "w", "reagent", "tag=A", "seconds=8", "--key", "FC1")["job"]
        until(lambda: rig.starts()["A"], "the start")
        calls = {
            "wait by key": lambda client: client.wait("w/FC1"),
            "wait by ID": lambda client: client.wait(job),
            "wait for 60 s": lambda client: client.wait("w/FC1", timeout=60),
            "as_completed": lambda client: next(client.as_completed(["w/FC1"])),
        }
        for index in range(len(calls)):
            second_machine(rig, f"laptop{index}")

        def ends(index, call):
            began = time.monotonic()
            with sealrun.Client(rig.dir / f"laptop{index}") as client:
                try:
                    return call(client).state
                except Exception as error:
                    return f"{type(error).__name__} after {time.monotonic() - began:.0f} s"

        is_off = not os.environ.get("CONTROL")
        if is_off:
            rig.kill("w")
        with ThreadPoolExecutor() as pool:
            found = pool.map(ends, range(len(calls)), calls.values())
            if is_off:
                time.sleep(15)
                rig.start_worker("w")
            wrong = {name: end for name, end in zip(calls, found, strict=False) if end != "succeeded"}
        need(not wrong, f"{wrong}, though the job {rig.job('wait', job)['state']}")


main(globals())
