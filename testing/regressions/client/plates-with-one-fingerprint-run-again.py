"""Two plates of fixed-size images with one header are copied from the instrument within a second. The second is run with
`--again`, and the first is then moved. CONTROL=1: they are copied in different seconds."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_the_moved_plate_resumes_or_asks():
    with Rig() as rig:
        task = shell_task("use", f'tail -n 1 "$1" >> {rig.counter}', "reads")
        rig.add_worker("w", rig.add_user(), tasks=task)
        time.sleep(1.05 - time.time() % 1)
        for name in "p1", "p2":
            plate(rig, name)
            for row in "abc":
                (rig.dir / name / f"{row}.fq").write_text("H" * 4096 + name * 600_000 + f"\n{name}-{row}\n")
            time.sleep(1.1 * CONTROL)
        rig.cli("batch", "p1/plate.csv")
        rig.cli("batch", "p2/plate.csv", "--again")
        (rig.dir / "p1").rename(rig.dir / "archived")
        done = rig.cli("batch", "archived/plate.csv", ok=False)
        twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
        need(not twice, f"it ran {twice} a second time, and said {done.stderr.strip()!r}")


main(globals())
