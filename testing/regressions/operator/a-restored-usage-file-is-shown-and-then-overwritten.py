"""The two files that a host backs up both stay when they are put back on a rebuilt node."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # They are put back while the node is stopped.


def sent(rig):
    rows = json.loads(rig.cli("relay", "usage", "--dir", "relay0", "--json").stdout)
    return sum(row["sent_bytes"] for row in rows)


def case_start_empty_and_restore():
    with Rig() as rig:
        token = rig.cli("relay", "token", "create", "--dir", "relay0", "ox").stdout.strip()
        flags = [*rig.relay_flags(None), "--token", token]
        rig.relay_flags = lambda _: flags
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=a", "bytes=20000000", "--out", "out")
        until(lambda: sent(rig) > 20_000_000, "the usage to be saved")
        stop(rig)
        node, before = rig.dir / "relay0", sent(rig)
        backup = {name: (node / name).read_bytes() for name in ("usage", "rules/policy")}

        empty_node(rig, 0)
        if CONTROL:
            rig.kill("relay0")
        for name, content in backup.items():
            (node / "next").write_bytes(content), (node / "next").rename(node / name)
        if CONTROL:
            rig.start_relay(0)
        shown = sent(rig)
        until(lambda: "connected;" in rig.cli("doctor", ok=False).stdout, "the restored token", 60)
        # A scrape saves the counters at once. Otherwise that takes 5 s.
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(f"http://127.0.0.1:{rig.ports[0]}/metrics").read()
        time.sleep(6)
        need(sent(rig) >= before, f"ox had sent {shown} bytes just after the restore, and now {sent(rig)}")


main(globals())
