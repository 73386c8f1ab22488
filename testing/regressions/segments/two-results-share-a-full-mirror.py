"""The results of two workers each have a part of the mirrors' room, which is enough for only one."""

from instruments import *

FOR_JOURNALS = 72
SCRIPT = """head -c 45000000 /dev/urandom > early
until [ -e {lab}/go ]; do sleep 0.1; done
head -c {rest} /dev/urandom > late; cat early late | md5sum"""


def start_both(rig, rests):
    owner = rig.add_user()
    for name, rest in rests.items():
        script = SCRIPT.format(lab=rig.lab, rest=rest * MB)
        rig.add_worker(name, owner, Line(rig, 0, 20 * MB).urls, tasks=shell_task("acquire", script))
        rig.cli("submit", name, "acquire", "--key", name)
    wait_until_mirrored(rig, 70 * MB)
    (rig.lab / "go").touch()


def collect_one(rig, names):
    ended = lambda: [it for it in names if rig.job("status", f"{it}/{it}")["state"] == "succeeded"]
    until(lambda: time.sleep(0.5) or ended(), f"the result of any of {names}", 100)
    name = ended()[0]
    rig.cli("fetch", f"{name}/{name}", "--out", f"got-{name}")
    got = rig.dir / f"got-{name}"
    digest = hashlib.md5((got / "early").read_bytes() + (got / "late").read_bytes()).hexdigest()
    need((got / "stdout").read_text().startswith(digest), "the files differ")
    rig.cli("delete", f"{name}/{name}")
    return name


def both_end(rig):
    start_both(rig, {"a": 105, "b": 105})
    collect_one(rig, {"a", "b"} - {collect_one(rig, "ab")})


def with_small_disks(*sizes):
    rig = Rig(relays=len(sizes))
    for node, size in enumerate(sizes):
        rig.small_disk(FOR_JOURNALS + size, f"relay{node}").chmod(0o700)
    return rig


def case_one_mirror():
    with with_small_disks(218) as rig:
        both_end(rig)


def case_three_mirrors():
    with with_small_disks(180, 180, 180) as rig:
        both_end(rig)


def case_an_institutes_quota():
    with Rig() as rig:
        token = rig.cli(
            "relay", "token", "create", "--dir", rig.dir / "relay0", "oxford", "--storage", "220MiB"
        )
        rig.ca_flags = ["--token", token.stdout.strip()]
        both_end(rig)


def case_one_that_can_never_fit_gives_way():
    with with_small_disks(218) as rig:
        start_both(rig, {"a": 195, "b": 150})
        collect_one(rig, "b")


if __name__ == "__main__":
    main(globals())
