"""The worker looks for a function's module at a bad moment. The control leaves the fault and the typo out."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def set_up(rig):
    (share := rig.lab / "share").mkdir()
    (share / "analysis.py").write_text("def run(): return 1\n")
    task = (
        f'[tasks.f]\npython = "analysis:run"\ninterpreter = "{sys.executable}"\nenv.PYTHONPATH = "{share}"\n'
    )
    rig.add_worker("w", rig.add_user(), tasks=task)
    rig.cli("worker", "pause", "--dir", "w")
    for key in "ABC":
        rig.cli("submit", "w", "f", "--key", key)
    return share


def check_that_none_fails(rig):
    rig.cli("worker", "resume", "--dir", "w")
    rig.cli("wait", "w/C", "--wait", "20s", ok=False)
    failed = [job["note"] for key in "ABC" if (job := rig.job("status", f"w/{key}"))["state"] == "failed"]
    need(not failed, f"{len(failed)} of 3 queued jobs failed: {failed[:1]}")


def case_its_share_is_mounted_just_after_the_start():
    with Rig() as rig:
        share = set_up(rig)
        stop(rig)
        if not CONTROL:
            subprocess.run(["mount", "-t", "tmpfs", "unmounted", share], check=True)
        start(rig)
        if not CONTROL:
            subprocess.run(["umount", share], check=True)
        check_that_none_fails(rig)


def case_a_reload_with_a_typo():
    with Rig() as rig:
        set_up(rig)
        settings = rig.dir / "w/worker.toml"
        if not CONTROL:
            settings.write_text(settings.read_text().replace("analysis:", "analysys:"))
        rig.cli("worker", "reload", "--dir", "w", ok=False)
        check_that_none_fails(rig)


main(globals())
