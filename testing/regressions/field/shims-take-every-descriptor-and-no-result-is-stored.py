"""The worker has about as many slots as it may have open files. Here both are scaled down to 128."""

import resource

from rig import *


def case_a_worker_that_is_short_of_descriptors_still_stores_its_results():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), slots=128)
        rig.kill("w")
        config = rig.folders["w"] / "worker.toml"
        top, tasks = config.read_text().split("[tasks.spend]")
        config.write_text(
            "slots = 128\n"
            + "\n".join(line for line in top.splitlines() if not line.startswith("slots"))
            + "\n[tasks.spend]"
            + tasks
        )
        limit = 1024 if os.environ.get("CONTROL") else 128
        with open(rig.dir / "w.err", "ab") as log:
            rig.processes["w"] = subprocess.Popen(
                [BINARY, "worker", "run", "--dir", rig.folders["w"]],
                env=rig.env("alice"),
                stderr=log,
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit)),
            )
        time.sleep(2)
        if rig.processes["w"].poll() == 1:
            return "it refuses to start under the limit"
        sheet = rig.sheet(
            ["worker,task,tag,bytes,seconds,key"] + [f"w,spend,t{row},200000,2,k{row}" for row in range(150)]
        )
        began = time.monotonic()
        done = rig.cli("batch", sheet, "--wait", "90s", ok=False)
        need(
            done.returncode == 0,
            f"after 90 s, {len(rig.starts())} of 150 two-second tasks have run, and: {done.stderr.splitlines()[-2]}",
        )
        return f"{time.monotonic() - began:.0f} s"


main(globals())
