"""A key is freed with `forget-keys`. With the worker off, its user leaves a new job under it with `--again`, and then asks for
`WORKER/KEY`. CONTROL=1 lets the worker accept the new job first."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


@contextlib.contextmanager
def repeat_left(tag="second"):
    with Rig(3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=first", "--key", "FC1")
        rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "FC1")
        stop(rig)
        rig.cli("submit", "w", "reagent", f"tag={tag}", "--key", "FC1", "--again", "--leave")
        if CONTROL:
            start(rig), until(lambda: rig.starts().total() == 2, "the second job")
        yield rig


def case_wait_does_not_give_the_old_result():
    with repeat_left() as rig:
        done = rig.cli("wait", "w/FC1", "--wait", "5s", ok=False)
        need(
            "done first" not in done.stdout,
            f"exit {done.returncode}, {done.stdout!r}, {done.stderr.strip()!r}",
        )


def case_nor_does_it_answer_for_the_same_work():
    with repeat_left("first") as rig:
        done = rig.cli("wait", "w/FC1", "--wait", "5s", ok=False)
        need(done.returncode or rig.starts()["first"] == 2, f"it gave the old job: {done.stdout!r}")
        newest = json.loads(rig.cli("jobs", "--json").stdout)[-1]["job"]
        done = rig.cli("wait", newest, "--wait", "5s", ok=False)
        need(done.returncode or rig.starts()["first"] == 2, f"the new ID gave it: {done.stdout!r}")


main(globals())
