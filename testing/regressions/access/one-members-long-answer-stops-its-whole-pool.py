"""A pool journals what a member says as it comes. A message may be larger than a journal's entry."""

from posing import *

CONTROL = os.environ.get("CONTROL")


def others_still_run(rig):
    """Bob may use only ws0, which is sound and idle."""
    job = rig.job("run", "cpu", "spend", "tag=bobs", "--wait", "40s", user="bob")
    stops = (rig.dir / "hub.err").read_text().count("is too large")
    need(
        job.get("state") == "succeeded" and not stops,
        f"Bob's job is {job.get('state')}; the pool has stopped {stops} times",
    )


def two_members(rig):
    make_pool(rig, [1, 1])
    rig.cli("fleet", "allow", "students", "--worker", "ws0"), invite(rig, "bob", "--group", "students")
    rig.cli("run", "cpu", "spend", "tag=warm", "--wait", "60s", user="bob")


def case_many_tasks_within_the_limit():
    with Rig() as rig:
        two_members(rig)
        with open(rig.dir / "ws1/worker.toml", "a") as config:
            config.writelines(
                f'[tasks.t{it}]\ncommand=["true","{it}"]\n' for it in range(500 if CONTROL else 5100)
            )
        if rig.cli("worker", "reload", "--dir", "ws1", ok=False).returncode == 0:
            time.sleep(5)
        others_still_run(rig)


def case_an_outcome_with_a_long_note():
    """The owner of ws1 runs a program of their own with its key."""
    with Rig() as rig:
        two_members(rig)
        rig.cli("worker", "pause", "--dir", "ws0")
        job = rig.job("submit", "cpu", "spend", "tag=A", "seconds=held")["job"]
        until(lambda: rig.starts()["A"], "the job to start on ws1", 60)
        rig.kill("ws1"), rig.cli("worker", "resume", "--dir", "ws0")
        answered = threading.Event()

        def answer(poser, message):
            if message[0] != 3 or message[1][:20] != bytes.fromhex(job)[:20]:
                return []
            answered.set()
            return [[2, poser.statement(message[1], [1, [1, True, 1, "x" * (200 if CONTROL else 240_000)]])]]

        Poser(rig, answer, from_text((rig.dir / "ws1/identity").read_text().split()[-1]))
        need(answered.wait(60), "set-up: the pool never asked about its child")
        time.sleep(1)
        others_still_run(rig)
        rig.let_end("A")


main(globals())
