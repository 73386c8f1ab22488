"""A worker that leaves its fleet cancels the fleet's jobs with "it never will", and keeps their keys claimed."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_it_never_will_frees_the_key_when_the_worker_leaves():
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig)
        add_fleet_worker(rig, "other")
        invite(rig, "bob")
        rig.cli("fleet", "status", "--wait", "20s")
        bob = rig.add_user("bob")
        rig.cli("worker", "pause", "--dir", rig.dir / "seq")
        rig.cli("submit", "seq", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        if CONTROL:
            rig.cli("fleet", "remove", "seq", "--wait", "20s")
        else:
            config = rig.dir / "seq" / "worker.toml"
            config.write_text(
                "".join(line for line in config.read_text().splitlines(True) if not line.startswith("fleet"))
            )
            rig.cli("worker", "reload", "--dir", rig.dir / "seq")
        time.sleep(3)
        rig.cli("worker", "allow", "--dir", rig.dir / "seq", "bob", bob)
        first = rig.job("wait", "seq/FC1", "--wait", "20s", user="bob")
        if not (first["started"] is False and first["key_scope"] == "worker"):
            return "the worker did not say that it never will"
        second = rig.job("run", "other", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s", user="bob")
        rig.cli("cancel", "seq/FC1", user="bob", ok=False)
        freed = rig.cli("fleet", "free", "FC1", ok=False)
        need(
            second["state"] == "succeeded",
            f"seq signed `started: false` for the whole worker, but the other gives {second['state']}, claimed by "
            f"{second.get('claimed_by')}; after `cancel seq/FC1`, `fleet free` says {freed.stderr.strip()[:90]!r}",
        )


if __name__ == "__main__":
    main(globals())
