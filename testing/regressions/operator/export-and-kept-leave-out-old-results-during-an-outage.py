"""`worker export` and `worker kept` list week-old uncollected results, also while the relay is down."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # The relay stays up.


def case_the_week_ends_in_an_outage():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), env=fake_clock(rig))
        listed = lambda what: {
            row["job"] for row in json.loads(rig.cli("worker", what, "--dir", "w", "--json").stdout)
        }
        for key in ("FC1", "FC2", "FC3"):
            rig.cli("submit", "w", "reagent", f"tag={key}", "bytes=400000", "--key", key)
        until(lambda: len(listed("kept")) == 3, "the results")
        jobs = listed("kept")

        def is_leading():
            status = json.loads(rig.cli("worker", "status", "--dir", "w", "--json").stdout)["journal"]
            return status["committed"] == status["last_seq"]

        for day in range(1, 10):
            if day == 7 and not CONTROL:
                until(is_leading, "a commit")
                rig.kill("relay0")
            set_clock(rig, f"+{day}d"), time.sleep(1.5), is_leading()
        if CONTROL:
            time.sleep(3), until(is_leading, "a commit", 60)
        exported, kept = listed("export"), listed("kept")
        copy = rig.cli("worker", "kept", "--dir", "w", min(jobs), "--out", "out", ok=False)
        need(
            exported == kept == jobs and not copy.returncode,
            f"of 3 jobs, `export` lists {len(exported)} and `kept` {len(kept)}: {copy.stderr.strip()[:40]}",
        )


main(globals())
