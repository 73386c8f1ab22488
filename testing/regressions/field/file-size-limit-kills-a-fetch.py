"""A user's account has a limit on the size of one file, and a result is larger. The control ignores SIGXFSZ."""

import resource

from rig import *


def limit():
    resource.setrlimit(resource.RLIMIT_FSIZE, (20 << 20, 20 << 20))
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN if os.environ.get("CONTROL") else signal.SIG_DFL)


def case_a_fetch_over_the_limit_says_why_it_fails():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=large", "bytes=30000000", "--key", "FC1")
        fetch = [BINARY, "fetch", "w/FC1", "--out", rig.dir / "got", "--wait", "30s"]
        done = subprocess.run(
            fetch, env=rig.env("alice"), cwd=rig.dir, preexec_fn=limit, capture_output=True, text=True
        )
        need(
            done.returncode > 0 and "too large" in done.stderr,
            f"it ended with {done.returncode}, and said {done.stderr.strip()[-100:]!r}",
        )


main(globals())
