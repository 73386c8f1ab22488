"""`worker retire` must not give up a folder whose result nobody can collect.

CONTROL=1 lets the run end before `retire`.
"""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def a_run(rig):
    script = f"echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done; echo A > reads"
    rig.add_user(), found_with_a_hub(rig)
    add_fleet_worker(rig, "seq", shell_task("sequence", script, more="require_key = true"))
    invite(rig, "ada")
    rig.cli("submit", "seq", "sequence", "--key", "FC1", user="ada")
    until(lambda: rig.starts()["FC1"], "the run")


def is_stranded(rig):
    return rig.job("worker", "status", "--dir", "seq").get("stranded")


def judge(rig, code):
    if code == 0:
        rig.cli("fetch", "seq/FC1", "--out", "got", "--wait", "8s", user="ada", ok=False)
        need((rig.dir / "got/reads").exists(), "`retire` says that the folder can go, but Ada cannot collect")


def case_the_run_ends_while_retire_waits():
    with Rig() as rig:
        a_run(rig)
        rig.cli("fleet", "remove", "seq", "--wait", "30s")
        if CONTROL:
            (rig.lab / "go").touch()
            until(lambda: is_stranded(rig), "the run's end")
        retire = rig.spawn("retire", "worker", "retire", "--dir", "seq")
        until(lambda: CONTROL or "stopping once" in (rig.dir / "seq.err").read_text(), "the order")
        (rig.lab / "go").touch()
        judge(rig, retire.wait(60))


main(globals())
