"""A left job has run, and the home has lost the files of its other machine's segment. No request may be made, but the result
must still be fetched. With CONTROL=1 no file is lost."""

from steps import *
from synchronised import CONTROL, rsync


def case_the_result_is_fetched():
    with Rig() as rig:
        home, laptop = rig.dir / "alice", rig.dir / "laptop"

        def segments():
            return {it.name.partition("@")[0] for it in home.glob("outbox/*@*")}

        rig.add_worker("w", rig.add_user()), rsync(home, laptop)
        rig.cli("run", "w", "spend", "tag=there", user="laptop")
        own = segments()
        rsync(laptop, home), rig.cli("run", "w", "spend", "tag=here"), stop(rig)
        job = rig.job("submit", "w", "spend", "tag=S1", "--leave")["job"]
        start(rig), until(lambda: rig.starts()["S1"], "set-up: S1 did not run", 60)
        for name in [] if CONTROL else segments() - own:
            for file in list(home.rglob(f"{name}*")):
                file.unlink()
        done = rig.cli("fetch", job, "--out", "out", "--wait", "60s", ok=False)
        need(done.returncode == 0, f"the finished job was not fetched: {done.stderr[:70]}")


main(globals())
