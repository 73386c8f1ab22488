"""A keyless `run --out` cannot save its result. Its user removes the cause, and repeats the command.
CONTROL=1: the result is large, and nothing is asked in between."""

from steps import *

CONTROL = os.environ.get("CONTROL")


def fails_and_repeats(size, between):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        disk = rig.small_disk(2)
        subprocess.run(f"cat /dev/zero > {disk}/full", shell=True, capture_output=True)
        command = ["run", "w", "spend", "tag=a", f"bytes={size}", "--out", disk / "out"]
        first = rig.cli(*command, ok=False)
        need(first.returncode == 1 and "will not run again" in first.stderr, f"harness: {first.stderr}")
        between and rig.cli(*between)
        (disk / "full").unlink()
        rig.cli(*command, ok=False)
        need(rig.starts()["a"] == 1, f"it ran {rig.starts()['a']} times after {first.stderr.strip()!r}")


def case_a_small_result():
    fails_and_repeats(500_000 if CONTROL else 50_000, None)


def case_a_large_result_and_a_look_at_jobs():
    fails_and_repeats(500_000, None if CONTROL else ["jobs"])


def case_large_output_that_is_sent_to_a_file():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("loud", f"echo a >> {rig.counter}; seq 200000"))
        disk = rig.small_disk(1)
        for folder in disk, rig.dir:
            to = f"--out {folder}/out >/dev/null" if CONTROL else f"> {folder}/out"
            subprocess.run(f"{BINARY} run w loud {to}", shell=True, env=rig.env("alice"), capture_output=True)
        need(rig.starts()["a"] == 1, f"it ran {rig.starts()['a']} times")


main(globals())
