"""A pool's sweep of a warm function, while members, their shims and their importers are killed.

Each call notes its start outside the worker. None starts twice, and each success has its own value.
"""

import sealrun
from pools import *

MODULE = """
import os, time
with open({importers!r}, "a") as log:
    log.write(f"{{os.getpid()}} {{os.getppid()}}\\n")

def square(n):
    with open({counter!r}, "a") as log:
        log.write(f"{{n}}\\n")
    time.sleep(0.03)
    return n * n
"""

with Rig(relays=3) as rig:
    importers = rig.lab / "importers"
    (rig.lab / "squares.py").write_text(MODULE.format(importers=str(importers), counter=str(rig.counter)))
    task = f'[tasks.square]\npython = "squares:square"\ninterpreter = "{sys.executable}"\n'
    names = make_pool(rig, [2, 2], f'{task}env.PYTHONPATH = "{rig.lab}"\nparams.n = {{ type = "int" }}\n')
    futures = []
    with sealrun.Executor("cpu", home=rig.dir / "alice") as executor:

        def add(count):
            for _ in range(count):
                futures.append(executor.submit("square", n=len(futures)))

        for fault in ["importer", "worker", "shim", "all"] * 2:
            before = len(rig.starts())
            add(40)
            until(lambda: len(rig.starts()) >= before + 10, "some more starts", 60)
            pairs = [list(map(int, line.split())) for line in importers.read_text().splitlines()]
            victims = {"importer": pairs[-1][:1], "shim": pairs[-1][1:], "all": [it[1] for it in pairs]}
            stopped = {"worker": [random.choice(names)], "all": names}.get(fault, [])
            for name in stopped:
                rig.kill(name)
            for pid in victims.get(fault, []):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            for name in stopped:
                rig.start_worker(name)
            until(
                lambda: all(future.done() for future in futures), f"the jobs after the kill of {fault}", 120
            )
        sound = len(futures)
        add(20)
    starts = rig.starts()
    need(set(starts.values()) == {1}, f"second starts: {starts.most_common(3)}")
    for n, future in enumerate(futures):
        job = future.job
        if job.state == "succeeded" or n >= sound:
            need(future.result() == n * n and starts[str(n)] == 1, f"call {n} gave {job.value}")
        else:
            need(job.value is None, f"call {n} is {job.state}, with a value")
            need(job.started is not False or not starts[str(n)], f"call {n} ran, and denies it")
            need(job.state == "interrupted" or "signal 9" in job.note, f"call {n} is {job}")
