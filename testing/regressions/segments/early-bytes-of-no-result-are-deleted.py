"""A waiting client pulls a task's scratch, which is in no result. None of it may stay in the client's folder."""

from instruments import *


def case_the_task_deletes_its_scratch():
    with Rig(relays=3) as rig:
        script = 'write("scratch", 40 * MB); pause("written"); os.remove("scratch")'
        rig.add_worker("w", rig.add_user(), tasks=instrument_task(rig, script))
        rig.spawn("client", "run", "w", "acquire", "--key", "K", "--out", "got")
        got, client = rig.dir / "got", rig.processes["client"]
        until(lambda: sum(whole_blobs(got).values()) > 10 * MB, "the early pull", 120)
        go_on(rig, "written")
        until(lambda: client.poll() is not None, "the client's exit", 120)
        need(client.returncode == 0, f"the client exited with {client.returncode}")
        left = [str(path.relative_to(got)) for path in got.rglob("*")]
        need(not left, f"the folder still has {left[:5]}")


if __name__ == "__main__":
    main(globals())
