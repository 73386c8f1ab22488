"""Following the advice about an unfinished download in an input does not run a keyless job again.

CONTROL=1 makes the download's folder before the job is sent, as the fix's own test does.
"""

from rig import *


def case_fetch_made_the_folder():
    with Rig() as rig:
        script = f'cat "$1/name" >> {rig.counter}; head -c 6000000 /dev/urandom > "$SEALRUN_OUT/data.bin"'
        me = rig.add_user(urls=Line(rig, bytes_per_s=1_000_000).urls)
        rig.add_worker("w", me, tasks=shell_task("use", script, "data"))
        (sample := rig.dir / "sample").mkdir()
        (sample / "name").write_text("S1\n")
        if os.environ.get("CONTROL") == "1":
            (sample / "results").mkdir()
        work = ["w", "use", "data=sample"]
        rig.spawn("fetch", "fetch", rig.job("submit", *work)["job"], "--out", "sample/results")
        until(lambda: list(sample.glob("results/.sealrun-partial-*/*")), "the download")
        rig.kill("fetch")
        expect_set_up(not (sample / "results/data.bin").exists(), "the download had finished")

        if "or remove it" in rig.cli("run", *work, ok=False).stderr:
            shutil.rmtree(next(sample.glob("results/.sealrun-partial-*")))
        done = rig.cli("run", *work, ok=False)
        need(rig.starts() == {"S1": 1}, f"the repeat exited {done.returncode}: {dict(rig.starts())}")


main(globals())
