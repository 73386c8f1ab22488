"""A home has run a job on a worker by its address, and then replaces its identity."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_rotate_key_keeps_the_results_on_every_worker_that_the_home_has_used():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        address = rig.add_worker("v", rig.cli("address").stdout.strip())
        rig.cli(
            "worker", "allow", "--dir", rig.folders["v"], "bob", rig.cli("address", user="bob").stdout.strip()
        )
        if CONTROL:
            rig.cli("add", "v", address, user="bob")
        rig.cli("run", address, "reagent", "tag=S1", "bytes=300000", "--key", "FC1", user="bob")
        shutil.copytree(rig.dir / "bob", rig.dir / "thief")
        said = rig.cli("rotate-key", user="bob").stderr.strip()
        rig.cli("fetch", f"{address}/FC1", "--out", "own", "--wait", "15s", user="bob", ok=False)
        stolen = rig.cli(
            "run", address, "reagent", "tag=thief", "--key", "FC2", "--wait", "5s", user="thief", ok=False
        )
        need(
            rig.intact("S1", "own") and stolen.returncode,
            f"the user gets the result: {rig.intact('S1', 'own')}; the old key's new job exits {stolen.returncode}; rotate-key said {said!r}",
        )


main(globals())
