"""A worker is moved during a run that copies an instrument's files with their times. The run is then cut short,
and all that it wrote is delivered. CONTROL=1 copies them without their times."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_later_copy_is_delivered():
    with Rig() as rig:
        lab = rig.lab
        (lab / "instrument").mkdir()
        for lane in range(5):
            (lab / f"instrument/lane{lane}").write_bytes(os.urandom(2_000_000))
            os.utime(lab / f"instrument/lane{lane}", (time.time() - 3600,) * 2)
        copy = f"rsync -{'r' if CONTROL else 'a'} --bwlimit=1000 {lab}/instrument/ ."
        task = shell_task("collect", f"{copy}; touch {lab}/done; sleep 600", more="require_key = true")
        rig.add_worker("w", rig.add_user(), tasks=task)
        old, larger = rig.folders["w"], rig.dir / "larger"
        rig.cli("submit", "w", "collect", "--key", "FC1")
        until(lambda: any(Path(f"{old}.jobs").rglob("lane0")), "the first lane", 60)
        threads = Path(f"/proc/{rig.processes['w'].pid}/task").glob("*/children")
        shims = [int(pid) for it in threads for pid in it.read_text().split()]
        stop(rig)

        def copy_both():
            shutil.rmtree(larger, ignore_errors=True), larger.mkdir()
            subprocess.run(["cp", "-a", old, f"{old}.jobs", larger], capture_output=True)
            expect_set_up(not (lab / "done").exists(), "the copy came too late")
            return any(it.stat().st_size for it in larger.rglob(".lane*"))

        until(copy_both, "a copy in the middle of a lane")
        until((lab / "done").exists, "the last lane", 120)
        for shim in shims:
            with contextlib.suppress(ProcessLookupError):
                os.kill(shim, signal.SIGKILL)
        rig.cli("worker", "stop", "--kill", "--dir", old, ok=False)
        old.rename(f"{old}.old")
        rig.folders["w"] = larger / "w"
        start(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        rig.cli("worker", "kept", "--dir", larger / "w", "--out", "kept", ok=False)
        got, kept = (len(list((rig.dir / it).rglob("lane*"))) for it in ("got", "kept"))
        need(
            got == 5, f"it is {job['state']} with {got} of 5 lanes ({job['note']}); `worker kept` has {kept}"
        )


main(globals())
