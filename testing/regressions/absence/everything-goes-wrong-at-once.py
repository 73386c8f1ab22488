"""One node stays dead, and the others restart and reboot in turn. A third of the workers are off, one member of the pool is broken,
and the coordinator's machine dies. People go on working. This prints each one's longest wait, and LIMIT=15 fails a longer one.
Nobody enrols a worker, since its first start waits for the dead node: see limits/a-new-worker-waits-for-every-node.py."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from reboots import *
from standbys import *

CONTROL = bool(os.environ.get("CONTROL"))
# The exit code of a change that waits for the coordinator.
LEFT = 14
WAIT = ("--wait", "120s")
ON, OFF, BROKEN = ["ws0", "ws1", "ws2"], ["ws3", "ws4"], "ws5"
ANALYSE = shell_task(
    "analyse", f'[[ "$SEALRUN_OUT" != */{BROKEN}.jobs/* ]]', more='params.n = { type = "int" }'
)
ANALYSE = ANALYSE.replace('"bash"]', '"bash", "{n}"]')


def collect(rig, turn):
    worker, home = OFF[turn % 2], f"laptop{turn}"
    shutil.copytree(rig.dir / "laptop", rig.dir / home)
    rig.cli("fetch", f"{worker}/left-{worker}", "--out", f"{home}.out", *WAIT, user=home)
    need(rig.intact(f"left-{worker}", f"{home}.out"), f"the result of {worker} differs")


def run_a_reagent(rig, turn):
    """Most go to one instrument."""
    worker = ON[0] if turn % 4 else ON[1 + turn // 4 % 2]
    rig.cli("run", worker, "reagent", f"tag=FC{turn}", "--key", f"FC{turn}", *WAIT, user="bob")
    need(rig.starts()[f"FC{turn}"] == 1, f"the starts are {rig.starts()}")


def join(rig, turn):
    name = f"person{turn}"
    invitation = rig.cli("fleet", "invite", name, ok=False)
    need(invitation.returncode in (0, LEFT), f"`fleet invite` says {invitation.stderr!r}")

    def has_joined():
        said = rig.cli("join", invitation.stdout.strip(), user=name, ok=False)
        need(said.returncode in (0, LEFT), f"`join` says {said.stderr!r}")
        return not said.returncode

    until(has_joined, f"{name} to join", 120)
    rig.cli("run", ON[1], "spend", f"tag={name}", *WAIT, user=name)


def sweep_the_pool(rig, turn):
    rows = [f"cpu,analyse,{turn * 100 + row}" for row in range(100 if turn % 5 == 0 else 10)]
    said = rig.cli("batch", rig.sheet(["worker,task,n", *rows], f"{turn}.csv"), *WAIT, user="carol", ok=False)
    states = [json.loads(line).get("state") for line in said.stdout.splitlines()]
    need(len(states) == len(rows) and set(states) <= {"succeeded", "failed"}, f"the sheet gave {states}")


# Each with the seconds of rest between turns.
PEOPLE = {collect: 1, run_a_reagent: 0.2, join: 3, sweep_the_pool: 1}


def longest_wait(rig, person, is_over):
    waits = []
    for turn in itertools.count():
        began = time.monotonic()
        person(rig, turn)
        waits.append(time.monotonic() - began)
        if is_over.wait(PEOPLE[person]):
            return max(waits), len(waits)


def set_up(rig):
    make_pool(rig, [2] * 6, ANALYSE)
    add_host(rig, "b"), add_host(rig, "c"), share(rig), await_ready(rig)
    invite(rig, "bob"), invite(rig, "carol")
    shutil.copytree(rig.dir / "alice", rig.dir / "laptop")
    for worker in OFF:
        tag = f"left-{worker}"
        rig.cli("tasks", worker, user="laptop")
        rig.cli("submit", worker, "reagent", f"tag={tag}", "bytes=3000000", "--key", tag)
        rig.cli("wait", f"{worker}/{tag}", *WAIT)
        rig.kill(worker)
    # A job that is sent to a member before the pool has missed it must wait for that member.
    await_members(rig, *ON, BROKEN)


def do_harm(rig):
    def restart(node, reboot):
        return lambda: (rig.off(f"relay{node}", reboot=reboot), rig.start_relay(node))

    harms = [lambda: rig.kill("relay2"), restart(0, True), lambda: rig.kill("hub")]
    for harm in [*harms, restart(1, False), restart(1, True), restart(0, False)]:
        time.sleep(10)
        CONTROL or harm()
    time.sleep(10)


def case_people_go_on_working():
    with RebootRig(relays=3) as rig, ThreadPoolExecutor(len(PEOPLE)) as pool:
        set_up(rig)
        is_over = threading.Event()
        people = {it.__name__: pool.submit(longest_wait, rig, it, is_over) for it in PEOPLE}
        try:
            do_harm(rig)
        finally:
            is_over.set()
        waits = {name: person.result() for name, person in people.items()}
        need(set(rig.starts().values()) == {1}, f"the starts are {rig.starts()}")
        said = "; ".join(f"{name} {wait:.1f} s of {turns} turns" for name, (wait, turns) in waits.items())
        need(max(waits.values())[0] <= float(os.environ.get("LIMIT", "inf")), said)
        return said


main(globals())
