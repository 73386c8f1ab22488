"""A user saves two large results of a pool, one with a key and one without. CONTROL=1 sends them to the member itself."""

from pools import *

WORKER = "ws0" if os.environ.get("CONTROL") == "1" else "cpu"


def case_nothing_is_listed():
    with Rig() as rig:
        make_pool(rig, [1])
        for tag, key in ("A", ["--key", "A"]), ("B", []):
            rig.cli(
                "run", WORKER, "spend", f"tag={tag}", "bytes=3000000", *key, "--out", tag, "--wait", "60s"
            )
            need(rig.intact(tag, tag), "set-up: the result is not saved")
        end = time.monotonic() + 60
        while kept := json.loads(rig.cli("worker", "kept", "--dir", "ws0", "--json").stdout):
            need(
                time.monotonic() < end,
                f"both are saved, but it lists {[(it['key'], it['why']) for it in kept]}",
            )
            time.sleep(1)


main(globals())
