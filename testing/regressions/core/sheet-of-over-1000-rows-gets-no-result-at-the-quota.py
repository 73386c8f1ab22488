"""At the institute's `--storage`, a finished sheet of 1,200 rows is repeated from a second machine. CONTROL=1: 900 rows."""

from steps import *

ROWS = 900 if os.environ.get("CONTROL") else 1200


def case_a_repeat_gets_the_finished_jobs():
    with Rig() as rig:
        node = ("--dir", rig.dir / "relay0", "lab")
        rig.ca_flags = ["--token", rig.cli("relay", "token", "create", *node).stdout.strip()]
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        rig.cli("run", "w", "spend", "tag=large", "bytes=3000000", user="laptop")
        sheet = rig.sheet(["worker,task,key,tag"] + [f"w,spend,K{row}x,t{row}" for row in range(ROWS)])
        rig.cli("batch", sheet)
        rig.cli("relay", "token", "quota", *node, "--storage", "2MiB")
        time.sleep(12)
        done = rig.cli("batch", sheet, "--wait", "20s", user="laptop", ok=False)
        need(done.returncode == 0, done.stderr.splitlines()[-2:])


main(globals())
