"""`batch --retry-failed` gives each failed row one new job each time, also from two machines at once."""

from concurrent.futures import ThreadPoolExecutor

from pools import *


def task(rig, name, *files, more=""):
    """It counts its start, and fails unless its tag has been mended."""
    script = f'echo "$0" >> {rig.counter}; echo x > "$SEALRUN_OUT/x"; [ -e {rig.dir}/mended-$0 ]'
    command = json.dumps(["sh", "-c", script, "{tag}", *(f"{{{it}}}" for it in files)])
    params = "".join(f'params.{it} = {{ type = "file" }}\n' for it in files)
    return f'[tasks.{name}]\ncommand = {command}\nparams.tag = {{ type = "string" }}\n{params}{more}\n'


def lab(rig):
    tasks = task(rig, "make") + task(rig, "take", "source") + task(rig, "use", more="require_key = true")
    rig.add_worker("w", rig.add_user(), tasks=tasks)


def mend(rig, *tags):
    for tag in tags:
        (rig.dir / f"mended-{tag}").touch()


def case_rows_steps_and_reagents():
    with Rig() as rig:
        lab(rig)
        rows = ["make,A,A,", "make,,plain,", "make,,good,", "use,FC1,reagent,"]
        rows += ["take,B,B,sealrun://w/A/x", "take,,step,sealrun://w/B/x"]
        sheet = rig.sheet(["worker,task,key,tag,source", *(f"w,{row}" for row in rows)])
        starts = collections.Counter()

        def run(options, started, succeeded):
            jobs = batch(rig, sheet, *options)
            starts.update(started.split())
            need(rig.starts() == starts, f"starts: {dict(rig.starts())}, and not {dict(starts)}")
            states = [it.get("state") for it in jobs]
            counts = (states.count("succeeded"), states.count("failed"))
            need(counts == (succeeded, 6 - succeeded), f"it gave {jobs}")

        mend(rig, "good", "B")
        run([], "A plain good reagent", 1)
        run(["--retry-failed"], "A plain", 1)
        run([], "", 1)
        mend(rig, "A", "plain", "reagent")
        run(["--retry-failed"], "A plain B step", 4)
        mend(rig, "step")
        run(["--retry-failed"], "step", 5)
        run(["--retry-failed"], "", 5)
        run([], "", 5)


def case_two_machines():
    with Rig() as rig:
        lab(rig)
        second_machine(rig)
        tags = [f"S{row}" for row in range(20)]
        rows = (f"w,make,{tag * (row % 2)},{tag}" for row, tag in enumerate(tags))
        sheet = rig.sheet(["worker,task,key,tag", *rows])
        batch(rig, sheet)
        mend(rig, *tags)
        with ThreadPoolExecutor() as threads:
            both = threads.map(lambda it: batch(rig, sheet, "--retry-failed", user=it), ["alice", "laptop"])
            one, other = ([job["job"] for job in in_state(jobs, "succeeded")] for jobs in both)
        need(len(one) == 20 and one == other, f"they were given {one} and {other}")
        need(rig.starts() == dict.fromkeys(tags, 2), f"starts: {dict(rig.starts())}")


main(globals())
