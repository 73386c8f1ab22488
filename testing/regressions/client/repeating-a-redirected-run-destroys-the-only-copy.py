"""`run --key FC1 > reads.txt` is repeated after 9 days, as a script that is run again does. CONTROL=1: it goes through `| cat`."""

from steps import *


def case_repeating_a_command_is_always_safe():
    with Rig() as rig:
        task = shell_task("loud", "head -c 300000 /dev/urandom", more="require_key = true")
        rig.add_worker("w", rig.add_user(), tasks=task, env=fake_clock(rig))
        pipe = "| cat" if os.environ.get("CONTROL") else ""

        def script():
            line = f"{BINARY} run w loud --key FC1 --wait 30s {pipe} > reads.txt"
            done = subprocess.run(
                line, shell=True, cwd=rig.dir, env=rig.env("alice"), capture_output=True, text=True
            )
            return (rig.dir / "reads.txt").read_bytes(), done.stderr.strip()

        first, _ = script()
        need(len(first) == 300000, "harness: no first result")
        time.sleep(2)
        pass_days(rig, 9)
        again, said = script()
        rig.cli("fetch", "w/FC1", "--out", "rescue", "--wait", "15s", ok=False)
        need(
            again == first or (rig.dir / "rescue/stdout").exists(),
            f"the file has {len(again)} bytes, and nobody has more: {said!r}",
        )


main(globals())
