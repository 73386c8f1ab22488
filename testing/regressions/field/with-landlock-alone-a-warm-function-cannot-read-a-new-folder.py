"""Without namespaces, a run's folder appears beside the worker's. The control has `warm = false`."""

from libraries import *

# The limits belong to the new user namespace, and end with it.
NO_NAMESPACES = ["unshare", "--map-root-user", "sh", "-c"]
NO_NAMESPACES += [
    'echo 0 | tee /proc/sys/user/max_user_namespaces /proc/sys/user/max_mnt_namespaces; exec "$@"',
    "sh",
]
COUNT = """
import pathlib

def run(folder):
    return pathlib.Path(folder, "reads").read_text()
"""


def case_it_reads_what_a_command_can():
    with Rig() as rig:
        param = 'params.folder = { type = "string" }\n'
        command = f'[tasks.command]\ncommand = ["cat", "{{folder}}/reads"]\n{param}'
        approve(rig, COUNT, param + "warm = false\n" * CONTROL + command)
        rig.cli("worker", "stop", "--dir", "w"), rig.processes.pop("w").wait()
        worker = [*NO_NAMESPACES, BINARY, "worker", "run", "--dir", rig.dir / "w"]
        with open(rig.dir / "w.err", "ab") as log:
            rig.processes["w"] = subprocess.Popen(worker, stdout=log, stderr=log, env=rig.env("lab-account"))
        for name in "run1", "run2":
            (folder := rig.dir / name).mkdir()
            (folder / "reads").write_text("ACGT")
            expect_set_up(
                rig.cli("run", "w", "command", f"folder={folder}").stdout == "ACGT", "no command reads it"
            )
            job = rig.job("run", "w", "f", f"folder={folder}")
            need(
                job["value"] == "ACGT", f"for {name} it is {job['state']}: {job['stderr'].splitlines()[-1:]}"
            )


main(globals())
