"""What still holds after a fault that the product cannot fully survive."""

import hashlib

from sites import *


def the_home_keeps_its_job(rig):
    """The worker and its mirror have forgotten Alice's FC1, but not the earlier key `warm`."""
    end_pauses(rig, rig.folders["w"])
    rig.cli("resume", "--wait", "20s", ok=False)
    repeat = rig.job("run", "w", *FC1)
    need(repeat["state"] == "succeeded", f"the home that sent it now gets {repeat}")
    rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm", "--wait", "30s", user="laptop")
    # The task has one slot, so a second run would have come before this one.
    rig.cli("run", "w", "reagent", "tag=next", "--key", "next", "--wait", "60s")
    need(rig.starts() == {"warm": 1, "FC1": 1, "next": 1}, f"the starts are {rig.starts()}")


def outcomes_tell_what_ran(rig, sheet, rows):
    """Row N of the sheet has the key KN, and counts its start as N."""
    starts = rig.starts()
    need(max(starts.values()) == 1, "a job ran twice")
    killed_at_once = 0
    for row in range(rows):
        job = rig.job("status", f"w/K{row}")
        true = [("interrupted", None), ("interrupted", True)] + [("succeeded", True)] * starts[str(row)]
        need((job["state"], job["started"]) in true, f"after {starts[str(row)]} starts, a job is {job}")
        killed_at_once += bool(job["started"]) and not starts[str(row)]
    # Each slot's last process can have died before it counted itself.
    slots = rig.job("worker", "status", "--dir", "w")["slots"]
    need(killed_at_once <= slots, f"{killed_at_once} jobs that never ran are said to have started")
    rig.cli("batch", sheet, "--wait", "60s", ok=False)
    need(rig.starts() == starts, "repeating the sheet ran a job")
    return f"{rows - len(starts)} never ran"


def repeat_at_a_cut_off_original(rig, *job):
    """A copy runs the job on nodes 0 and 1. Node 1 then stays down, and node 0 reboots on a snapshot that has all that the
    original gave it. CONTROL=1 does not restore it."""
    volume = node_on_a_volume(rig, 0)
    line = worker_behind_a_line(rig)
    second_machine(rig)
    time.sleep(4)
    line.is_cut = True
    rig.kill("relay2")
    rig.kill("relay0"), volume.snapshot(), rig.start_relay(0)
    start_a_copy(rig, without=2)
    rig.cli("run", "w", *job)
    for name in ("copy", "relay0", "relay1"):
        rig.kill(name)
    os.environ.get("CONTROL") or volume.roll_back()
    rig.reboot("relay0")
    rig.start_relay(0), rig.start_relay(2)
    line.is_cut = False
    return rig.job("run", "w", *job, user="laptop")


def fill(source):
    return f"dd if=/dev/{source} of=data.bin bs=1M count=64 iflag=fullblock conv=notrunc"


def keeps_what_the_run_wrote(first, then, results="blobs"):
    """A backup from between those two commands stands in for the worker's disk for a moment."""
    os.environ["SEALRUN_TEST_RESULTS"] = results
    with Rig() as rig:
        lab, site, line = rig.lab, rig.dir / "site", Line(rig)
        step = f"step() {{ touch {lab}/at-$1; until [ -e {lab}/go-$1 ]; do sleep 0.05; done; }}"
        script = f"{step}; {first}; step 1; {then}; md5sum < data.bin > {lab}/md5; step 2"
        site.mkdir()
        task = shell_task("image", script, more="require_key = true")
        rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=task, under=site)
        stop(rig), start_under(rig, "w", site / "w", *OTHER_MACHINE)
        # From the start, or so much may leave while the task runs that the backup has little to send.
        line.bytes_per_s = 4 << 20
        rig.cli("submit", "w", "image", "--key", "FC1", "--wait", "60s")
        until((lab / "at-1").exists, "the allocation")
        copy_live("cp", "-aT", site, rig.dir / "backup")
        (lab / "go-1").touch()
        until((lab / "at-2").exists, "the data")
        rig.kill("w"), time.sleep(1)

        if not os.environ.get("CONTROL"):
            site.rename(rig.dir / "real"), (rig.dir / "backup").rename(site)
            before = line.sent["up"]
            start_under(rig, "w", site / "w", *OTHER_MACHINE)
            until(lambda: line.sent["up"] > before + (24 << 20), "a part of the backup's upload", 90)
            rig.kill("w"), time.sleep(1)
            shutil.rmtree(site), (rig.dir / "real").rename(site)

        line.bytes_per_s = 0
        start_under(rig, "w", site / "w", *OTHER_MACHINE)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "90s")
        files = [it.read_bytes() for root in (rig.dir / "got", site) for it in root.rglob("data.bin")]
        is_whole = lambda data: hashlib.md5(data).hexdigest() == (lab / "md5").read_text()[:32]
        zeros = [data.count(bytes(1 << 20)) for data in files]
        need(any(map(is_whole, files)), f"it is {job['state']}, and its copies have {zeros} MiB of zeros")
