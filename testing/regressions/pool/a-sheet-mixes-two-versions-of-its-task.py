"""Every member's task is changed while a sheet runs on their pool, and the pool's host is restarted.

The sheet's other rows must wait and say why, and then run the old version on the member that gets it back.
A new sheet takes the new one. CONTROL=1 changes nothing.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_rollout_during_a_sheet():
    with Rig() as rig:
        began, go = rig.dir / "began", rig.dir / "go"
        script = f"touch {began}; until [ -e {go} ]; do sleep 0.1; done; echo old"
        names = make_pool(rig, [1, 1], shell_task("count", script))

        def install(name, old, new):
            config = rig.dir / name / "worker.toml"
            config.write_text(config.read_text().replace(f"echo {old}", f"echo {old if CONTROL else new}"))
            rig.cli("worker", "reload", "--dir", rig.dir / name)

        def answers(prefix, *more):
            sheet = rig.sheet(["worker,task,key", *(f"cpu,count,{prefix}{row}" for row in range(8))])
            done = rig.cli("batch", sheet, "--wait", "120s", *more, ok=False)
            return [json.loads(line).get("stdout") for line in done.stdout.splitlines()]

        answers("A", "--leave")
        until(began.exists, "the first start", 60)
        for name in names:
            install(name, "old", "new")
        go.touch()
        rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "hub")
        rig.start_worker("hub")
        if not CONTROL:
            until(
                lambda: "its sheet began" in (rig.job("status", "cpu/A7").get("waiting") or ""),
                "the reason",
                60,
            )
        install("ws1", "new", "old")
        need((got := answers("A")) == ["old\n"] * 8, f"the first sheet gave {got}")
        install("ws1", "old", "new")
        rig.cli("run", "cpu", "count", "--wait", "60s")
        need((got := answers("B")) == ["old\n" if CONTROL else "new\n"] * 8, f"the second gave {got}")


main(globals())
