"""A fleet's worker whose round trip to the relay is 2.6 s accepts a reagent's job and never starts it."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_accepted_reagent_starts_on_a_slow_link():
    with Rig(relays=3) as rig:
        line = Line(rig)
        rig.add_user()
        rig.cli("fleet", "init", "core")
        enrol(rig, "seq")
        config = rig.dir / "seq/worker.toml"
        text = config.read_text()
        for direct, slow in zip(rig.urls, line.urls, strict=True):
            text = text.replace(direct, slow)
        config.write_text(text + rig.counted_tasks())
        rig.start_worker("seq")
        rig.cli("run", "seq", "reagent", "tag=a", "--key", "A", "--wait", "40s")
        line.rtt_s = 1.0 if CONTROL else float(os.environ.get("RTT", 2.6))
        rig.cli("run", "seq", "spend", "tag=plain", "--wait", "60s")
        job = rig.job("run", "seq", "reagent", "tag=b", "--key", "B", "--wait", "90s")
        need(
            rig.starts()["b"] == 1,
            f"a plain job ran, but after 90 s the reagent is {job['state']}: {job['waiting']}",
        )


main(globals())
