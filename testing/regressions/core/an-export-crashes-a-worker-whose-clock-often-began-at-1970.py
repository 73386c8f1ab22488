"""`worker export` works on a machine whose clock has gone back to 1970 and been put right 150 times, as daily boots with a flat battery do."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_five_months_with_a_flat_battery():
    with Rig(relays=3) as rig:
        env, set_clock = wall_clock(rig, "+0")
        rig.add_worker("w", rig.add_user(), env=env)
        at = ("--dir", rig.folders["w"])
        rig.cli("run", "w", "spend", "tag=before")
        for _ in range(1 if CONTROL else 150):
            for offset in f"-{int(time.time()) - 86400}", "+0":
                set_clock(offset)
                rig.cli("worker", "status", *at)
        rig.cli("run", "w", "spend", "tag=after")
        export = rig.cli("worker", "export", *at, ok=False)
        has_panicked = "panicked" in (rig.dir / "w.err").read_text()
        need(
            export.returncode == 0 and not has_panicked,
            f"the export says {export.stderr.strip()!r}; the worker has panicked: {has_panicked}",
        )


main(globals())
