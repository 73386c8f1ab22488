"""A worker is restored from a backup after its only node lost its disk. It notices that its journal may have lost spent keys, and
pauses. But it still signs "no, and it never will" for a key that ran. CONTROL=1 leaves the node's disk alone."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
FC1 = ("w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "15s")


def story(ask):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        stop(rig)
        subprocess.run(["cp", "-a", rig.dir / "w", rig.dir / "backup"], check=True)
        start(rig)
        rig.cli("run", *FC1)
        stop(rig)
        shutil.rmtree(rig.dir / "w")
        (rig.dir / "backup").rename(rig.dir / "w")
        CONTROL or empty_node(rig, 0)
        start(rig)
        status = lambda: rig.cli("worker", "status", "--dir", rig.dir / "w").stdout
        CONTROL or until(lambda: "may have lost spent keys" in status(), "set-up: the pause")
        job = ask(rig)
        if job.get("started") is False and job.get("key_scope") == "worker":
            said = rig.cli("status", job["job"], user="bob", ok=False).stdout
            line = next(it for it in said.splitlines() if it.startswith("started"))
            sys.exit(f"FC1 ran {rig.starts()['FC1']} time(s), but status says: {line}")
        return job.get("state") or job["error"]["code"]


def case_a_user_asks_by_cancelling():
    return story(lambda rig: rig.job("cancel", "w/FC1", "--wait", "15s", user="bob"))


def case_the_owner_cancels_as_the_guide_says():
    def ask(rig):
        job = rig.job("submit", *FC1, user="bob")
        if job["state"] != "conflict":
            rig.cli("worker", "cancel", "--dir", rig.dir / "w", job["job"])
        return rig.job("wait", job["job"], "--wait", "15s", user="bob")

    return story(ask)


main(globals())
