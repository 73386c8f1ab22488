"""A reagent's task ends while another program keeps the worker's disk full. Its user cancels the wait. Needs root."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
LINES = 17000


def case_output_of_a_job_that_is_cancelled_on_a_full_disk_can_be_had():
    with Rig() as rig:
        disk = rig.small_disk(400)
        script = f"echo reads > reads.txt; touch {rig.lab}/began; until [ -e {rig.lab}/go ]; do sleep 0.1; done; seq {LINES}; touch {rig.lab}/printed"
        rig.add_worker(
            "w", rig.add_user(), under=disk, tasks=shell_task("sequence", script, more="require_key = true")
        )
        rig.cli("submit", "w", "sequence", "--key", "FC1")
        until((rig.lab / "began").exists, "the start")
        over = threading.Event()

        def fill():
            with open(disk / "filler", "wb", 0) as filler:
                while not over.is_set():
                    try:
                        filler.write(bytes(1 << 20))
                    except OSError:
                        time.sleep(0.002)
            (disk / "filler").unlink()

        (filling := threading.Thread(target=fill, daemon=True)).start()
        time.sleep(7)
        (rig.lab / "go").touch()
        until((rig.lab / "printed").exists, "the task's end")
        time.sleep(3)
        if not CONTROL:
            rig.job("cancel", "w/FC1", "--wait", "10s")
        over.set()
        filling.join()
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        time.sleep(5)
        kept = [rig.folders["w"] / "kept", rig.folders["w"].with_suffix(".jobs") / "left"]
        found = lambda name: [
            file.read_text() for place in [rig.dir / "got", *kept] for file in place.rglob(name)
        ]
        wrong = []
        if "reads\n" not in found("reads.txt"):
            wrong.append(
                f"reads.txt is not in the result, in w.jobs/left or in `worker kept`, which prints {rig.cli('worker', 'kept', '--dir', rig.folders['w']).stdout!r}"
            )
        if (lines := max([text.count("\n") for text in found("stdout")], default=0)) < LINES:
            wrong.append(f"only {lines} of its {LINES} lines are anywhere")
        need(not wrong, f"{job['state']} ({job.get('note')}): " + "; ".join(wrong))


main(globals())
