"""`fetch --wait` must first read back what is on a slow disk. strace delays each read of that file."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_fetch_that_is_checking_its_files_is_not_stalled():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=a", "bytes=40000000", "--key", "K", "--out", "out")
        slow = [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-P",
            rig.dir / "out/data.bin",
            "-e",
            "inject=pread64:delay_enter=300000",
        ]
        command = [*slow, BINARY, "fetch", "w/K", "--out", "out", *([] if CONTROL else ["--wait", "2s"])]
        tries = [
            subprocess.run(command, env=rig.env("alice"), cwd=rig.dir, capture_output=True, text=True)
            for _ in range(2)
        ]
        need(
            any(done.returncode == 0 for done in tries),
            f"no try gets further: {tries[-1].stderr.splitlines()[0][-100:]!r}",
        )


main(globals())
