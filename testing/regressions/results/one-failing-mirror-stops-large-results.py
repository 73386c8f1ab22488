"""One of three mirrors cannot create files, but still answers. CONTROL=1 kills that node instead. FAULT=EIO uses a failing disk."""

import resource

from steps import *


def case_a_result_goes_to_the_two_good_mirrors_when_the_third_cannot_store_it():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user(urls=rig.urls[1:]), urls=rig.urls[:2])
        for tag in range(6):  # A mirror that holds them all is on the worker's own node.
            rig.job("run", "w", "spend", f"tag={tag}", "bytes=1000000")
        index = max(
            range(3),
            key=lambda index: (len(list((rig.dir / f"relay{index}/mirror/blobs").rglob("*"))), -index),
        )
        node = rig.processes[f"relay{index}"]
        if os.environ.get("CONTROL") == "1":
            rig.kill(f"relay{index}")
        elif os.environ.get("FAULT") == "EIO":
            inject = "strace -f -qq -o /dev/null -e trace=open,openat -e inject=open,openat:error=EIO -p"
            rig.processes["strace"] = subprocess.Popen([*inject.split(), str(node.pid)])
            time.sleep(1)
        else:
            resource.prlimit(
                node.pid, resource.RLIMIT_NOFILE, (3, resource.prlimit(node.pid, resource.RLIMIT_NOFILE)[1])
            )
        job = rig.job(
            "run", "w", "reagent", "tag=run", "bytes=1000000", "--key", "K", "--out", "out", "--wait", "60s"
        )
        status = json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)
        tries = (rig.dir / f"relay{index}.err").read_text().count("cannot store a blob")
        need(
            job["state"] == "succeeded" and rig.intact("run", "out"),
            f"after 60 s the job is {job['state']} ({job['waiting']}); the worker waits for {status['waiting_for']}, its mirrors are "
            f"{[it['state'] for it in status['journal']['mirrors']]}, and the bad one was tried {tries} times",
        )


if __name__ == "__main__":
    main(globals())
