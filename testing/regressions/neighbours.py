"""Two jobs on one small disk. Each keeps within its `reserve`."""

from instruments import *

CONTROL = bool(os.environ.get("CONTROL"))


@contextlib.contextmanager
def two_runs(script, scan):
    """`acquire` has run `script` and waits. The reagent SLIDE1 runs the shell's `scan`."""
    with Rig(relays=3) as rig:
        disk = rig.small_disk(340)
        tasks = instrument_task(rig, script + '\npause("end")', 'reserve = "240MiB"')
        scan = f"cd {rig.lab}; touch at-scan; ({scan}) 2> scan-errors; code=$?; echo $code > scan-exit; exit $code"
        tasks += shell_task("scan", scan, more='require_key = true\nreserve = "60MiB"')
        rig.add_worker("w", rig.add_user(), under=disk, tasks=tasks)
        rig.cli("submit", "w", "scan", "--key", "SLIDE1")
        reaches(rig, "scan")
        rig.cli("submit", "w", "acquire", "--key", "K")
        reaches(rig, "end")
        yield rig, disk


def need_the_reagent(rig, disk):
    free = shutil.disk_usage(disk).free
    go_on(rig, "scan")
    until(lambda: (rig.lab / "scan-exit").exists(), "the reagent's exit", 60)
    errors = (rig.lab / "scan-errors").read_text()
    need(
        not errors,
        f"the reagent kept within its reserve, but got {errors!r}; {free // MB} MB were free at the end",
    )
    run = rig.job("wait", "w/SLIDE1", "--wait", "60s")
    need(run["state"] == "succeeded", f"the reagent is {run['state']}: {run['waiting']}")
