"""An upload was abandoned, and a run then needs its room. CONTROL=1 leaves the upload out."""

from steps import *


def case_an_abandoned_upload_gives_its_room_to_a_run():
    with Rig() as rig:
        disk, line = rig.small_disk(400), Line(rig, bytes_per_s=40e6)
        rig.add_worker(
            "w", rig.add_user(urls=line.urls), under=disk, tasks=shell_task("size", 'wc -c "$1"', "reads")
        )
        if os.environ.get("CONTROL") != "1":
            (rig.dir / "reads").write_bytes(os.urandom(170_000_000))
            rig.spawn("upload", "run", "w", "size", "reads=reads", "--ttl", "10s")
            until(lambda: shutil.disk_usage(disk).used > 160e6, "most of the upload")
            rig.kill("upload")
            time.sleep(18)  # Its request has expired.
        job = rig.job("run", "w", "reagent", "tag=run", "bytes=270000000", "--key", "K", "--wait", "40s")
        tiny = rig.job("run", "w", "spend", "tag=tiny", "--wait", "15s")
        kept = json.loads(rig.cli("worker", "kept", "--dir", rig.folders["w"], "--json").stdout)
        need(
            job["state"] in ("succeeded", "failed") and tiny["state"] == "succeeded",
            f"the run is {job['state']} ({job['waiting']}), a tiny job is {tiny['state']}, and `worker kept` lists {len(kept)} items",
        )


if __name__ == "__main__":
    outrank_other_scripts()  # The upload must beat its request's deadline.
    main(globals())
