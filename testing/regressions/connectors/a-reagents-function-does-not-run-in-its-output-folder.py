"""A module begins with `os.chdir` to its own folder, as many scripts do. The control is the same task, but warm."""

from approved import *

SOURCE = """
import os
os.chdir(os.path.dirname(__file__))

def run(sample):
    with open("reads.txt", "w") as reads:
        reads.write(f"reads of {sample}")
"""


def case_each_result_has_its_file():
    with Rig() as rig:
        settings = 'params.sample = { type = "string" }\n' + "require_key = true\n" * (not CONTROL)
        rig.add_worker("w", rig.add_user(), tasks=function(rig, "assay", SOURCE, settings))
        jobs = [
            rig.job("run", "w", "assay", f"sample={key}", "--key", key, "--out", key)
            for key in ("FC1", "FC2")
        ]
        need([job["state"] for job in jobs] == ["succeeded"] * 2, f"they gave {jobs}")
        stray = [it.read_text() for it in rig.lab.glob("reads.txt")]
        files = [job["files"] for job in jobs]
        need(
            files == [["reads.txt"]] * 2,
            f"both succeeded, with the files {files}; the module's folder has {stray}",
        )


main(globals())
