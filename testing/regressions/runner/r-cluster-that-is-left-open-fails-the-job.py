"""An R script computes on a socket cluster, saves its result, and exits with 0 without `stopCluster`, as many do. Its idle workers then
find their connection closed, and exit with 1. It needs Rscript.

Right: `succeeded`, once the task lists them in `daemons`. The control calls `stopCluster`."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"

SCRIPT = """pool <- parallel::makeCluster(2)
writeLines(as.character(parallel::parSapply(pool, 1:4, function(x) x * x)), "squares.txt")
"""


def case_the_job_succeeds():
    if not (rscript := shutil.which("Rscript")):
        print("no Rscript")
        os._exit(77)
    with Rig() as rig:
        (rig.lab / "fit.R").write_text(SCRIPT + ("parallel::stopCluster(pool)\n" if CONTROL else ""))
        task = f'[tasks.fit]\ncommand = ["{rscript}", "{rig.lab}/fit.R"]\ndaemons = ["R"]\noutputs = ["squares.txt"]\n'
        rig.add_worker("w", rig.add_user(), tasks=task)
        job = rig.job("run", "w", "fit", "--out", "got", "--wait", "60s")
        expect_set_up((rig.dir / "got/squares.txt").read_text().split() == ["1", "4", "9", "16"], "no result")
        need(job["state"] == "succeeded", f"{job['state']}, exit code {job['exit_code']}: {job.get('note')}")


main(globals())
