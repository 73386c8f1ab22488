"""A result with a link is saved on a disk that refuses links, as exFAT does. CONTROL=1 has a disk that takes them."""

from rig import *


def case_the_fetch_succeeds():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("link", "echo A > reads; ln -s reads latest"))
        rig.cli("submit", "w", "link", "--key", "K")
        refusing = ["strace", "-fo", "/dev/null", "-e", "inject=?symlink,symlinkat:error=EPERM"]
        command = [*refusing * (not os.environ.get("CONTROL")), BINARY, "fetch", "w/K", "--out", "out"]
        fetched = subprocess.run(command, env=rig.env("alice"), cwd=rig.dir, capture_output=True, text=True)
        need((rig.dir / "out/reads").read_text() == "A\n", "the file was not saved")
        need(fetched.returncode == 0, f"the fetch fails: {fetched.stderr}")


main(globals())
