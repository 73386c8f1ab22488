#!/usr/bin/env python3
"""Two nodes are away, and the owner declares their mirrors dead to go on. A backup is taken. The nodes return after all, and
`worker release` takes the declarations back. Later the worker's folder is restored. All three mirrors are up and intact."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def status(rig):
    done = rig.cli("worker", "status", "--dir", rig.folders["w"], "--json", ok=False)
    return json.loads(done.stdout) if done.returncode == 0 else {"state": None, "journal": {"mirrors": []}}


def is_level_on(rig, count):
    said = status(rig)
    rows = [(row["role"], row["state"], row["lag"]) for row in said["journal"]["mirrors"]]
    return rows == [("member", "answering", 0)] * count and said["short_of_copies"] == 0


def case_one_restored_disk_loses_nothing():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        folder = rig.folders["w"]
        backup = lambda: subprocess.run(["cp", "-a", folder, rig.dir / "backup"], capture_output=True)
        rig.cli("run", "w", "spend", "tag=first")
        for index in (1, 2):
            rig.kill(f"relay{index}")
        for index in (1, 2):
            rig.cli(
                "worker",
                "mirrors",
                "--dir",
                folder,
                "--declare-dead",
                (rig.dir / f"relay{index}/mirror/address").read_text().strip(),
            )
        rig.cli("run", "w", "spend", "tag=second", "--wait", "40s")
        if not CONTROL:
            backup()

        for index in (1, 2):
            rig.start_relay(index)
        stop(rig)
        rig.cli("worker", "release", "--dir", folder)
        start(rig)
        until(lambda: is_level_on(rig, 3), "three mirrors again", 60)
        if CONTROL:
            backup()
        keys = [f"FC{number}" for number in range(12)]
        for number, key in enumerate(keys):
            rig.cli(
                "submit", "w", "reagent", f"tag={key}", f"bytes={(5000, 500000)[number % 2]}", "--key", key
            )
        until(lambda: rig.job("status", f"w/{keys[-1]}")["state"] == "succeeded", "the runs")
        rig.cli("worker", "pause", "--dir", folder)
        rig.cli("submit", "w", "reagent", "tag=queued", "--key", "queued")
        time.sleep(3)
        until(lambda: is_level_on(rig, 3), "level")

        rig.kill("w")
        time.sleep(1)
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        start(rig)
        time.sleep(3)
        rig.cli("worker", "resume", "--dir", folder)
        second_machine(rig)
        codes = collections.Counter(
            rig.job("fetch", f"w/{key}", "--out", key, "--wait", "15s", user="laptop")
            .get("error", {})
            .get("code")
            for key in keys
        )
        queued = rig.job("wait", "w/queued", "--wait", "10s")["state"]
        need(
            all(rig.intact(key, key) for key in keys) and queued == "succeeded",
            f"errors of 12 confirmed results: {dict(codes)}; the queued job is {queued}",
        )


main(globals())
