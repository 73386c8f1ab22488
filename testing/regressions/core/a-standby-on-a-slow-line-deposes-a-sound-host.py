"""One of three hosts is 1.2 s from the relay. Nothing else is wrong, so nobody has a reason to take over."""

from standbys import *

CONTROL = bool(os.environ.get("CONTROL"))


def takeovers(rig):
    return {host: (rig.dir / f"{host}.err").read_text().count("taking over") for host in HOSTS}


def case_slow_line():
    with Rig(relays=3) as rig:
        line = Line(rig)
        one_host(rig)
        config = rig.dir / "b" / "worker.toml"
        text = config.read_text()
        for near, far in zip(rig.urls, line.urls, strict=True):
            text = text.replace(near, far)
        rig.kill("b"), config.write_text(text), rig.start_worker("b")
        share(rig), works(rig, "before")
        expect_set_up(not any(takeovers(rig).values()), "a takeover came first")
        line.rtt_s = 0.3 if CONTROL else 1.2
        time.sleep(50)
        counts = takeovers(rig)
        need(
            not any(counts.values()),
            f"takeovers in 50 s: {counts}; work then took {works(rig, 'after'):.1f} s",
        )


main(globals())
