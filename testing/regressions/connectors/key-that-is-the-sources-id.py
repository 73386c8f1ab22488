"""A step whose key is its source's ID, as in `key=job.job`, takes a file of that source."""

import sealrun
from rig import *


def case_a_url_with_an_id_names_the_job_with_that_id():
    with Rig() as rig:
        tasks = shell_task("show", 'cat "$1"', "x")
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        with sealrun.Client(rig.dir / "alice") as client:
            source = client.run("w", "spend", {"tag": "sequenced"}, key="FC1")
            key = f"log-{source.job}" if os.environ.get("CONTROL") else source.job
            specs = [
                sealrun.Spec("w", "spend", {"tag": "logged"}, key=key),
                sealrun.Spec("w", "show", {"x": source.url("stdout")}, key="shown"),
            ]
            taker = client.wait(client.submit_many(specs)[1], timeout=30)
        need(
            taker.stdout == source.stdout,
            f"it named job {source.job[:12]}, and succeeded with {taker.stdout!r} of job {taker.sources[0].job[:12]}",
        )


main(globals())
