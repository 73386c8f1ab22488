"""A worker has an ordinary account, and a service that runs as root, as Docker does, writes a folder into a job's result.

Needs root and setpriv. This script plays the service."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
ACCOUNT = 64123


def case_a_deleted_result_is_erased_or_listed():
    need(os.geteuid() == 0, "run it as root")
    with Rig() as rig:
        script = f"echo $SEALRUN_OUT > {rig.lab}/new; mv {rig.lab}/new {rig.lab}/mounted; until [ -e {rig.lab}/done ]; do sleep 0.1; done"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("container", script))
        rig.cli("worker", "stop", "--dir", folder := rig.folders["w"])
        rig.kill("w")
        rig.dir.chmod(0o755)
        rig.lab.chmod(0o777)
        subprocess.run(["chown", "-hR", f"{ACCOUNT}:{ACCOUNT}", folder, f"{folder}.jobs"], check=True)
        command = [
            "setpriv",
            f"--reuid={ACCOUNT}",
            f"--regid={ACCOUNT}",
            "--clear-groups",
            shutil.copy(BINARY, rig.lab),
            "worker",
            "run",
            "--dir",
            folder,
        ]
        rig.processes["w"] = subprocess.Popen(
            command, env=rig.env("none"), cwd=rig.dir, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        rig.cli("submit", "w", "container", "--key", "P1", "--wait", "30s")
        until((rig.lab / "mounted").exists, "the start")
        calls = Path((rig.lab / "mounted").read_text().strip()) / "calls"
        calls.mkdir()
        (calls / "patient.vcf").write_bytes(b"PRIVATE" * 1000000)
        if CONTROL:
            subprocess.run(["chown", "-R", f"{ACCOUNT}:{ACCOUNT}", calls], check=True)
        (rig.lab / "done").touch()
        job = rig.job("fetch", "w/P1", "--out", "got", "--wait", "30s")
        need(job["state"] == "succeeded", f"{job}")
        deleted = rig.cli("delete", "w/P1", ok=False)
        time.sleep(5)
        left = [
            file for file in rig.dir.glob("w*/**/patient.vcf") if file.read_bytes().startswith(b"PRIVATE")
        ]
        is_listed = job["job"] in rig.cli("worker", "kept", "--dir", folder, ok=False).stdout
        need(
            not left or is_listed or deleted.returncode,
            f"`delete` exited with 0 and `worker kept` lists nothing, but {left and left[0].relative_to(rig.dir)} is still there",
        )


main(globals())
