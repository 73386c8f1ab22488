"""Two more ways in which a keyless job's end counts as seen although its command has not finished."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_rotate_key_shows_no_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        stop(rig)
        command = ["run", "w", "spend", "tag=S1", "--leave", "--out", "out"]
        need(rig.job(*command, "--wait", "2s")["left_until"], "it was not left")
        start(rig)
        until(rig.starts, "the start")
        time.sleep(2)
        if not CONTROL:
            rig.cli("rotate-key")
        done = rig.cli(*command, ok=False)
        need(rig.starts() == {"S1": 1}, f"the repeat exited {done.returncode}: {dict(rig.starts())}")


def case_a_command_that_could_not_print_is_repeated():
    with Rig() as rig, open("/dev/full", "w") as full:
        rig.add_worker("w", rig.add_user())
        command = ["run", "w", "spend", "tag=S1", "--json", *([] if CONTROL else ["--out", "out"])]
        first = subprocess.run(
            [BINARY, *command], cwd=rig.dir, env=rig.env("alice"), stdout=full, stderr=subprocess.PIPE
        )
        need(first.returncode == 1, "the first did not fail")
        done = rig.cli(*command, ok=False)
        need(
            rig.starts() == {"S1": 1},
            f"after {first.stderr!r} the repeat exited {done.returncode}: {dict(rig.starts())}",
        )


main(globals())
