"""A pool's job with the key A waits on ws0, whose task then gains `require_key`. It ends unstarted: "name the worker that has the reagent".

Its user does so, and it must run. CONTROL=1 cancels the pool's job before the reload.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_user_follows_the_advice():
    with Rig() as rig:
        queue_on_a_member(rig)
        if CONTROL:
            rig.job("cancel", "cpu/A", "--wait", "60s")
        config, header = rig.dir / "ws0/worker.toml", "[tasks.spend]\n"
        config.write_text(
            config.read_text().replace(header, f'{header}require_key = true\ntimeout = "48h"\n')
        )
        rig.cli("worker", "reload", "--dir", "ws0", "--force")
        rig.let_end("direct")
        first = rig.job("wait", "cpu/A", "--wait", "60s")
        expect_set_up(first["started"] is False, f"the pool's job is {first}")
        job = rig.job("run", "ws0", "spend", "tag=A", "--key", "A", "--wait", "60s")
        need(
            job["state"] == "succeeded",
            f"A has started {rig.starts()['A']} times, and is {job['state']}: {job['note']}",
        )


main(globals())
