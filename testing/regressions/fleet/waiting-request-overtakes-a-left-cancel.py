"""A fleet's worker has its own mirrors. It returns while two nodes are down, with a cancel by key left for it."""

from concurrent.futures import ThreadPoolExecutor

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
SUBMIT = ("submit", "seq", "reagent", "tag=FC1", "seconds=5", "--key", "FC1")


def attempt(rig):
    fleet(rig), invite(rig, "ada")
    flags = []
    for name in ("m0", "m1", "m2"):
        rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(rig.urls[:1]))
        until((rig.dir / f"{name}.out").read_text, "the mirror's address")
        flags += ["--use", (rig.dir / f"{name}.out").read_text().split()[-1]]
    rig.cli("worker", "mirrors", "--dir", rig.dir / "seq", *flags)
    time.sleep(5)
    rig.cli("run", "seq", "spend", "tag=warm", user="ada")
    shutil.copytree(rig.dir / "ada", rig.dir / "laptop")
    rig.kill("seq")
    cancel = rig.job("cancel", "seq/FC1", "--leave", user="laptop")
    need(cancel["cancel_left"], f"set-up: {cancel}")
    if not CONTROL:
        rig.kill("relay1"), rig.kill("relay2")
    rig.start_worker("seq")
    time.sleep(20)
    if not CONTROL:
        rig.start_relay(1), rig.start_relay(2)
    # The desktop's workflow engine retries.
    patient_at = time.monotonic() + 40

    def is_answered():
        wait = "30ms" if time.monotonic() < patient_at else "20s"
        return rig.cli(*SUBMIT, "--wait", wait, user="ada", ok=False).returncode in (0, 11)

    until(is_answered, "an answer", 120)
    time.sleep(3)
    job = rig.job("status", "seq/FC1", user="ada")
    need(
        not rig.starts()["FC1"],
        f"the worker had read the cancel 10 s before, and the job is {job['state']}, started: {job['started']}",
    )


def case_a_left_cancel_is_obeyed_before_the_start():
    with contextlib.ExitStack() as stack:
        rigs = [stack.enter_context(Rig(relays=3)) for _ in range(1 if CONTROL else 6)]  # It is a race.
        with ThreadPoolExecutor(len(rigs)) as pool:
            list(pool.map(attempt, rigs))


main(globals())
