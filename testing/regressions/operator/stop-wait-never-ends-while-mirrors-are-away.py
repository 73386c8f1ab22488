"""`worker stop --wait`, which a shutdown runs with no time limit, comes while a result cannot be mirrored. CONTROL=1: no fault."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def run_a_reagent(rig, size):
    rig.add_worker("w", rig.add_user())
    rig.cli("run", "w", "spend", "tag=warm")
    rig.cli("submit", "w", "reagent", "tag=FC1", "seconds=3", f"bytes={size}", "--key", "FC1")
    until(lambda: rig.starts()["FC1"], "the start")


def stops(rig):
    began, seconds = time.monotonic(), 90
    stopping = rig.spawn("stop", "worker", "stop", "--wait", "--dir", rig.dir / "w")
    with contextlib.suppress(subprocess.TimeoutExpired):
        code = stopping.wait(seconds)
        need(code == (0 if CONTROL else 1), f"it exited with {code}: {(rig.dir / 'stop.err').read_text()}")
        return f"{time.monotonic() - began:.0f} s"
    said = json.loads(rig.cli("worker", "status", "--dir", rig.dir / "w", "--json", ok=False).stdout)
    need(
        False,
        f"no stop in {seconds} s: { {it: said.get(it) for it in ('storing', 'waiting_for', 'mirrors_full')} }",
    )


def case_the_relay_is_down():
    with Rig() as rig:
        run_a_reagent(rig, 20_000_000)
        CONTROL or rig.kill("relay0")
        return stops(rig)


def case_every_node_is_silent():
    with Rig(relays=3) as rig:
        run_a_reagent(rig, 20_000_000)
        for index in range(0 if CONTROL else 3):
            rig.processes[f"relay{index}"].send_signal(signal.SIGSTOP)
        return stops(rig)


def case_one_node_is_down_and_another_is_full():
    with Rig(relays=3) as rig:
        small_relay(rig, 200)
        time.sleep(3)
        run_a_reagent(rig, 200_000_000)
        CONTROL or rig.kill("relay2")
        return stops(rig)


main(globals())
