"""A task edits its input in place and keeps the file's time, as `exiftool -P -overwrite_original_in_place` or `cp -p` do."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
EDIT = """import os, sys
before = os.stat(sys.argv[1])
with open(sys.argv[1], "r+b") as file:
    file.write(b"name=XXXXX")
if sys.argv[2] == "keep":
    os.utime(sys.argv[1], ns=(before.st_atime_ns, before.st_mtime_ns))
"""


def case_an_input_that_the_task_changed_comes_back():
    with Rig() as rig:
        (rig.lab / "edit.py").write_text(EDIT)
        (rig.dir / "scan.dcm").write_text("name=Smith;pixels")
        script = f'python3 {rig.lab}/edit.py "$1" {"new" if CONTROL else "keep"}'
        rig.add_worker("w", rig.add_user(), tasks=shell_task("anonymise", script, "scan"))
        job = rig.job("run", "w", "anonymise", "scan=scan.dcm", "--out", "got")
        back = [file.read_text() for file in (rig.dir / "got").rglob("scan.dcm")]
        need(
            back == ["name=XXXXX;pixels"],
            f"{job['state']} with note {job.get('note')!r}, and the edited file is in no result",
        )


main(globals())
