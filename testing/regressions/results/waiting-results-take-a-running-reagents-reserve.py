"""A running reagent keeps its `reserve` while other jobs' results go up a slow line.
CONTROL=1 lets those results be stored first."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
KEYS = list("ABCDE")


def case_a_run_within_its_reserve_succeeds():
    with Rig() as rig:
        disk, line, lab = rig.small_disk(345), Line(rig), rig.lab
        begin = f"touch {lab}/$SEALRUN_KEY; until [ -e {lab}/go-$SEALRUN_KEY ]; do sleep 0.1; done"
        write = (
            f"{begin}; head -c %d /dev/urandom > reads; code=$?; touch {lab}/done-$SEALRUN_KEY; exit $code"
        )
        tasks = shell_task("seq", write % 100e6, more='require_key = true\nreserve = "105MB"')
        tasks += shell_task("align", write % 40e6, more='reserve = "40MB"')
        rig.add_worker("w", rig.add_user(), urls=line.urls, under=disk, tasks=tasks)
        stop(rig)
        config = rig.folders["w"] / "worker.toml"
        config.write_text("slots = 8\n" + config.read_text())
        start(rig)
        for task, key in [("seq", "FC1")] + [("align", key) for key in KEYS]:
            rig.cli("submit", "w", task, "--key", key)
            until((lab / key).exists, f"the start of {key}", 120)

        def let_write(key):
            (lab / f"go-{key}").touch()
            until((lab / f"done-{key}").exists, f"the end of {key}", 120)

        def has_settled():
            before = shutil.disk_usage(disk).free
            time.sleep(2)
            return abs(shutil.disk_usage(disk).free - before) < 1e6

        line.bytes_per_s = 0 if CONTROL else 1e6
        for key in KEYS:
            let_write(key)
            if CONTROL:
                rig.cli("wait", f"w/{key}", "--wait", "120s")
            until(has_settled, "the sealing", 120)
        free = shutil.disk_usage(disk).free // 10**6
        let_write("FC1")
        subprocess.run(["mount", "-o", "remount,size=1000m", disk], check=True)
        line.bytes_per_s = 0
        job = rig.job("wait", "w/FC1", "--wait", "120s")
        need(job["state"] == "succeeded", f"with {free} MB left of its 105 MB, the run is {job['state']}")
        return f"{free} MB were free"


main(globals())
