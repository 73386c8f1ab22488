"""A copy of a home is cut short after a segment's requests, within their outcomes. A synchroniser passes on what
`repair` does there. CONTROL=1 lets the copy finish."""

from steps import *
from synchronised import CONTROL, rsync


def case_the_desktop_keeps_its_outcomes():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        jobs = [rig.job("submit", "w", "spend", f"tag=t{row}")["job"] for row in range(5)]
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        # A look collects nothing, so the outcomes stay past the length in the file's name.
        until(lambda: all(rig.job("status", it)["state"] == "succeeded" for it in jobs), "their ends", 60)
        stop(rig), rig.kill("relay0")
        # Only a writer's last two segments have copies.
        shutil.rmtree(rig.dir / "alice/outbox/copies")
        rsync(rig.dir / "alice", rig.dir / "laptop")
        half = max(rig.dir.glob("laptop/outbox/0000000*"), key=lambda file: file.stat().st_size)
        CONTROL or os.truncate(half, half.stat().st_size - 500)
        rig.cli("repair", user="laptop", ok=False)
        rsync(rig.dir / "laptop", rig.dir / "alice", "--ignore-existing")
        if not half.exists():
            (rig.dir / "alice/outbox" / half.name).unlink()
        kept = rig.cli("jobs", "--all", "--json").stdout.count('"succeeded"')
        need(kept == 5, f"the desktop has {kept} of its 5 outcomes")


main(globals())
