"""A worker is recovered under a new name beside its run folder, and its job ends meanwhile.

CONTROL=1 lets the job end a moment later, once the journal has been read.
"""

from steps import *

MOMENT = "adopting" if os.environ.get("CONTROL") == "1" else "starting address"


def case_the_job_keeps_its_outcome():
    with Rig() as rig:
        line = Line(rig)
        script = f"echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done; echo A > reads"
        rig.add_worker(
            "w", rig.add_user(urls=line.urls), tasks=shell_task("seq", script, more="require_key = true")
        )
        rig.cli("run", "w", "spend", "tag=warm")
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run")
        stop(rig), shutil.rmtree(rig.folders["w"])
        line.rtt_s = 0.3
        command = rig.spawn("recover", "worker", "recover", "--dir", "rebuilt", "w")
        until(lambda: MOMENT in (rig.dir / "recover.err").read_text(), "the recovery", 60)
        time.sleep(0.3)
        (rig.lab / "go").touch()
        need(command.wait(60) == 0, "the recovery failed")
        line.rtt_s, rig.folders["w"] = 0, rig.dir / "rebuilt"
        start(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        need(job["state"] == "succeeded", f"FC1 is {job['state']}, with the files {job['files']}")


main(globals())
