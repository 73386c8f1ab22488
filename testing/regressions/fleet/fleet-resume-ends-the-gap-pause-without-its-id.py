"""A fleet's administrator pauses a worker, and later resumes it with no ID. Meanwhile it was restored from a backup and its only
node's disk was lost. CONTROL=1 uses `worker resume` in place of `fleet resume`."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
FC1 = ("seq", "reagent", "tag=FC1", "--key", "FC1", "--wait", "10s")


def case_only_its_id_ends_the_pause():
    with Rig() as rig:
        fleet(rig), invite(rig, "bob")
        at = ("--dir", rig.dir / "seq")
        rig.cli("run", "seq", "spend", "tag=warm", user="bob")
        subprocess.run(["cp", "-a", rig.dir / "seq", rig.dir / "backup"], stderr=subprocess.DEVNULL)
        rig.cli("run", *FC1)
        rig.cli("worker", "pause", *at)
        rig.cli("worker", "stop", *at)
        shutil.rmtree(rig.dir / "seq"), (rig.dir / "backup").rename(rig.dir / "seq")
        empty_node(rig, 0)
        rig.start_worker("seq")
        until(
            lambda: "may have lost spent keys" in rig.cli("worker", "status", *at, ok=False).stdout,
            "set-up: the pause",
        )
        rig.job("submit", *FC1, user="bob")
        said = rig.cli(
            *(("worker", "resume", *at) if CONTROL else ("fleet", "resume", "seq")), ok=False
        ).stderr.strip()
        rig.job("wait", "seq/FC1", "--wait", "10s", user="bob")
        need(rig.starts()["FC1"] == 1, f"FC1 ran {rig.starts()['FC1']} times after {said!r}")


main(globals())
