"""Three nodes of one zone hold everything. With the workers off, one disk fills, and then two other zones get nodes. Needs root."""

from zones import *

RESULT, FILLER = 20_000_000, 820_000_000


def get(rig, index, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError):
        return opener.open(f"http://127.0.0.1:{rig.ports[index]}{path}", timeout=5).read().decode()
    return ""


def case_mirrors_move_data_off_a_full_disk_and_into_new_zones():
    rig = PlacedRig(zones="aaaabc", megabytes=[1000] * 6)
    ports, urls, flags = rig.ports, rig.urls, rig.relay_flags(None)
    rig.ports, rig.urls, rig.relay_flags = ports[:3], urls[:3], lambda _: flags
    with rig:
        rig.ports, rig.urls, names = ports, urls[:4], rig.add_workers(3)
        each(lambda w: rig.cli("run", w, "spend", f"tag={w}", f"bytes={RESULT}", "--key", "a"), names)
        used = lambda: shutil.disk_usage(rig.mounts[0]).used
        until(lambda: used() > 3 * RESULT and get(rig, 0, "/healthz/copies"), "every copy", 120)
        each(lambda w: rig.cli("worker", "stop", "--dir", rig.folders[w], "--wait"), names)
        subprocess.run(["fallocate", "-l", str(FILLER), rig.mounts[0] / "filler"], check=True)
        rig.start_relay(3)
        until(lambda: used() < FILLER + 3 * RESULT, "a result to leave the full disk", 240)
        rig.urls = urls
        rig.start_relay(4), rig.start_relay(5)
        has_all = lambda index: "\nsealrun_mirror_workers 3\n" in get(rig, index, "/metrics")
        until(lambda: has_all(4) and has_all(5), "each journal to reach both new zones", 240)
        in_first_zone = lambda: sum(shutil.disk_usage(disk).used // RESULT for disk in rig.mounts[:4])
        until(lambda: in_first_zone() <= FILLER // RESULT + 3, "the first zone to drop its extra copies", 240)
        until(lambda: all(get(rig, index, "/healthz/copies") for index in range(6)), "the all-clear", 120)
        for index in range(4):
            rig.kill(f"relay{index}")
        each(lambda w: rig.cli("fetch", f"{w}/a", "--out", f"out-{w}", "--wait", "60s"), names)
        need(all(rig.intact(w, f"out-{w}") for w in names), "a result differs")


main(globals())
