"""A worker whose account has no inotify instance to spare has its folder renamed, and renamed back, between two of the
shim's looks. The limit is set in a user namespace of the script's own. The control leaves it as it is."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_success_is_whole():
    limit = "" if CONTROL else "echo 0 >/proc/sys/user/max_inotify_instances &&"
    script = Path(__file__).with_name("rename-that-is-undone-succeeds-with-lines-missing.py")
    command = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        f'{limit} exec "$@"',
        "sh",
        sys.executable,
        script,
    ]
    done = subprocess.run(
        command, env=os.environ | {"CONTROL": "0"}, capture_output=True, text=True, timeout=120
    )
    need(done.returncode == 0, (done.stdout + done.stderr).strip())


main(globals())
