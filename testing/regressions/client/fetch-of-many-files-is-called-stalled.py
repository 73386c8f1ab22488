"""`fetch --wait` saves a result of many small files to a disk that takes 3 ms to make a file, as a network share may. strace adds that
delay. All the bytes have arrived, but the command gives up and blames the worker and its mirrors. NATURAL=1 uses 250,000 files and no
strace, and then depends on the machine's speed. CONTROL=1 leaves `--wait` out."""

from rig import *

CONTROL, NATURAL = os.environ.get("CONTROL") == "1", os.environ.get("NATURAL") == "1"
FILES = 250_000 if NATURAL else 5_000


def case_a_fetch_that_is_writing_its_files_is_not_stalled():
    with Rig() as rig:
        make = shell_task("make", f"for i in $(seq {FILES}); do echo file $i > f$i.txt; done")
        rig.add_worker("w", rig.add_user(), tasks=make)
        rig.cli("run", "w", "make", "--key", "K")
        slow = ["strace", "-f", "-qq", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=ftruncate"]
        slow = [] if NATURAL else [*slow, "-e", "inject=ftruncate:delay_enter=3000"]
        command = [
            *slow,
            BINARY,
            "fetch",
            "w/K",
            "--out",
            "out",
            "--json",
            *([] if CONTROL else ["--wait", "5s"]),
        ]
        began = time.monotonic()
        done = subprocess.run(command, env=rig.env("alice"), cwd=rig.dir, capture_output=True, text=True)
        written = sum(len(files) for _, _, files in os.walk(rig.dir / "out"))
        need(
            done.returncode == 0,
            f"after {time.monotonic() - began:.0f} s, with {written} files written: {json.loads(done.stdout).get('error')}",
        )


main(globals())
