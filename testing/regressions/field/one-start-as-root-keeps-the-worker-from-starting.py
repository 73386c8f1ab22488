"""An administrator tries `sudo sealrun worker run` once in the folder of the service's account. Needs root."""

from steps import *

ACCOUNT = 65534


def start_as_service(rig):
    with open(rig.dir / "w.err", "ab") as log:
        rig.processes["w"] = subprocess.Popen(
            [BINARY, "worker", "run", "--dir", rig.folders["w"]],
            env={"HOME": str(rig.lab)},
            cwd=rig.dir,
            stderr=log,
            user=ACCOUNT,
            group=ACCOUNT,
            extra_groups=[],
        )


def case_the_service_still_starts_after_a_start_as_root():
    with Rig() as rig:
        rig.dir.chmod(0o755), rig.lab.chmod(0o777), rig.counter.chmod(0o666)
        rig.add_worker("w", rig.add_user())
        stop(rig)
        subprocess.run(
            ["chown", "-R", f"{ACCOUNT}:{ACCOUNT}", rig.folders["w"], rig.dir / "w.jobs"], check=True
        )
        if os.environ.get("CONTROL"):
            start_as_service(rig)
        else:
            rig.start_worker("w")
        rig.cli("run", "w", "spend", "tag=trial", "--key", "trial", "--wait", "5s", ok=False)
        stop(rig)
        start_as_service(rig)
        job = rig.job("run", "w", "spend", "tag=later", "--wait", "15s")
        need(
            job["state"] == "succeeded",
            f"the job is {job['state']}; the worker exited with {rig.processes['w'].poll()}, "
            f"saying {(rig.dir / 'w.err').read_text().splitlines()[-1]!r}",
        )


main(globals())
