"""A worker that is cut off cancels a queue under a grant that had been renewed in time."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_grant_that_was_renewed_in_time_keeps_its_queue_through_an_outage():
    with Rig(relays=3) as rig:
        line = Line(rig)
        rig.add_user()
        rig.cli("fleet", "init", "core")
        enrol(rig, "seq")
        config = rig.dir / "seq" / "worker.toml"
        text = config.read_text()
        for url, by_line in zip(rig.urls, line.urls, strict=False):
            text = text.replace(url, by_line)
        config.write_text(text + rig.counted_tasks())
        rig.start_worker("seq")
        rig.cli("fleet", "status", "--wait", "20s")
        began = time.monotonic()
        invite(rig, "bob", "--for", "20s")
        rig.cli("submit", "seq", "reagent", "tag=S1", "seconds=25", "--key", "FC1", user="bob")
        rig.cli("submit", "seq", "reagent", "tag=S2", "--key", "FC2", user="bob")
        until(lambda: rig.starts(), "the first start")
        if CONTROL:
            rig.kill("seq")
        else:
            line.is_cut = True
        rig.cli("fleet", "allow", "bob", "--for", "90d")
        need(time.monotonic() < began + 19, "set-up: the renewal came too late")
        time.sleep(began + 25 - time.monotonic())
        if CONTROL:
            rig.start_worker("seq")
        else:
            line.is_cut = False
        rig.cli("fleet", "status", "--wait", "40s")
        end = rig.job("wait", "seq/FC2", "--wait", "30s", user="bob")
        again = rig.job("run", "seq", "reagent", "tag=S2", "--key", "FC2", "--wait", "10s", user="bob")
        need(
            end["state"] == "succeeded",
            f"bob's grant never lapsed, but his job is {end['state']} ({end['note']!r}), and a repeat gives {again['state']}",
        )


if __name__ == "__main__":
    main(globals())
