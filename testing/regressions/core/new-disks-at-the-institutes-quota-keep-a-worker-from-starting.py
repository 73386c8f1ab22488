"""Another lab's result takes an institute past its `--storage` on two of three nodes. The host replaces disks by the guide,
one a night, while `w` is off. CONTROL=1: the quota is ample."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def status(rig, name):
    said = rig.cli("worker", "status", "--dir", rig.dir / name, "--json", ok=False).stdout
    return json.loads(said or "{}")


def members(rig, name):
    return [it for it in status(rig, name).get("journal", {}).get("mirrors", []) if it["role"] == "member"]


def is_level(rig, name):
    answer = all(
        it["state"] in ("answering", "short_of_space") and not it["lag"] for it in members(rig, name)
    )
    return answer and status(rig, name).get("short_of_copies") == 0


def next_disk_can_go(rig):
    """docs/hosting.md, "Replace a disk"."""
    nodes = [rig.job("relay", "status", "--dir", rig.dir / f"relay{node}") for node in range(3)]
    return all(it["all_clear"] for it in nodes) and is_level(rig, "w") and is_level(rig, "big")


def replace_overnight(rig, member):
    until(lambda: next_disk_can_go(rig), "the go-ahead", 60)
    stop(rig)
    empty_node(rig, rig.urls.index(member["seat"]))
    is_gone = lambda name: member["address"] not in str(members(rig, name))
    until(lambda: is_gone("big") and len(members(rig, "big")) == 3 and is_level(rig, "big"), "the refill", 60)
    time.sleep(6)  # The node audits its quotas.
    rig.start_worker("w")
    with contextlib.suppress(SystemExit):
        until(lambda: status(rig, "w").get("state") == "serving" and is_gone("w"), "w", 40)
    time.sleep(3)


def case_replacing_disks_by_the_guide_loses_nothing():
    secret = Path(tempfile.mkdtemp()) / "secret"
    subprocess.run([BINARY, "relay", "secret", secret], check=True, capture_output=True)
    with Rig(relays=3, relay_flags=["--cluster-secret", secret]) as rig:
        quota = "2GiB" if CONTROL else "4MiB"
        token = rig.cli("relay", "token", "create", "--dir", rig.dir / "relay0", "ox", "--storage", quota)
        flags = [*rig.relay_flags(None), "--token", token.stdout.strip()]
        rig.relay_flags = lambda _: flags
        owner = rig.add_user()
        for name in ("w", "big"):
            rig.add_worker(name, owner)
        rig.cli("worker", "pause", "--dir", rig.dir / "w")
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1")
        rig.cli("run", "big", "spend", "tag=B", "bytes=6000000", "--key", "B")
        CONTROL or until(lambda: not status(rig, "w")["has_room"], "the quota", 60)
        counts = []
        # Which two nodes get the large result is random, so this picks the full ones. Two or three nights do.
        for _ in range(3 if CONTROL else 6):
            counts.append(len(members(rig, "w")))
            replace_overnight(rig, max(members(rig, "w"), key=lambda it: it["state"] == "short_of_space"))
            if (last := status(rig, "w"))["state"] != "serving" or 1 in counts:
                break
        rig.cli("relay", "token", "quota", "--dir", rig.dir / "relay0", "ox", "--storage", "2GiB")
        until(lambda: status(rig, "w")["state"] == "serving", "w, with an ample quota", 60)
        rig.cli("worker", "resume", "--dir", rig.dir / "w")
        job = rig.job("wait", "w/FC1", "--wait", "40s")
        need(
            (last["state"], job["state"], min(counts)) == ("serving", "succeeded", 3),
            f"at each go-ahead w had {counts} mirrors. Then it was {last['state']}, waiting for "
            f"{last['journal'].get('waiting_for')!s:.100}. With an ample quota its queued reagent is {job['state']}",
        )


main(globals())
