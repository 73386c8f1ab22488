"""Futures are cancelled just after `submit`. In the control, they are first given time to be saved."""

import concurrent.futures

import sealrun
from approved import *


def case_after_wait_each_says_whether_it_started():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        with sealrun.Executor("w", home=rig.dir / "alice") as executor:
            futures = [executor.submit("spend", tag=f"T{number}", seconds="held") for number in range(50)]
            if CONTROL:
                until(lambda: all(future.request for future in futures), "the requests to be saved", 60)
            need(all([future.cancel() for future in futures]), "a cancel was turned down")
            need(not concurrent.futures.wait(futures, 90).not_done, "the wait did not end")
        errors = []
        for future in futures:
            try:
                _ = future.job.started
            except AttributeError as error:
                errors.append(error)
        need(not errors, f"`future.job.started` raised for {len(errors)} of 50: {errors[:1]}")


main(globals())
