"""While `run --wait` waits for its job, another command of that home is suspended (Ctrl-Z) inside a sync, with the home's lock. strace
holds it there. `run` prints the success and exits with 0, with no warning that the home has not saved it. `jobs` then calls the job
open, and the same work is refused as `already_open`. CONTROL=1 does not hold the other command."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_home_that_was_shown_an_end_remembers_it_or_warns():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        work = ("run", "w", "spend", "tag=A", "seconds=3")
        run = rig.spawn("run", *work, "--wait", "6s")
        until(lambda: rig.starts()["A"], "the start")
        hold = [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-e",
            "inject=fdatasync:delay_enter=12000000:when=1",
        ]
        command = [*([] if CONTROL else hold), BINARY, "submit", "w", "spend", "tag=B", "--key", "B"]
        other = subprocess.Popen(
            command, env=rig.env("alice"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        run.wait(), other.wait()
        said = (rig.dir / "run.err").read_text().splitlines()
        expect_set_up(run.returncode == 0, f"`run` exited with {run.returncode}: {said}")
        listed = [
            it["state"] for it in json.loads(rig.cli("jobs", "--json").stdout) if it["params"]["tag"] == "A"
        ]
        again = rig.job(*work)
        need(
            (listed == ["succeeded"] and again["rc"] == 0) or any("warning" in line for line in said),
            f"`run` exited with 0 and ended with {said[-1]!r}, but `jobs` then says {listed}, and the same work gives "
            f"{again.get('error', {}).get('code')}",
        )


main(globals())
