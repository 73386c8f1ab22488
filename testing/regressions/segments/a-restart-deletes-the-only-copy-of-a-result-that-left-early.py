"""A worker is killed while it turns a job's folder into its own copy of the result. While it is off, its mirrors lose theirs.
Its disk is sound and has every byte, so the result must outlast its return. CONTROL=1 leaves the mirrors alone."""

from instruments import *


def kill_while_it_copies(rig):
    """Only the result's last bytes are sealed on this disk before the outcome."""
    worker, blobs = rig.processes["w"], rig.folders["w"] / "blobs"

    def is_copying():
        worker.send_signal(signal.SIGCONT)
        time.sleep(0.005)
        worker.send_signal(signal.SIGSTOP)
        return sum(whole_blobs(blobs).values()) > 30 * MB

    (rig.lab / "go").touch()
    until(is_copying, "the worker's own copy", 120)
    rig.kill("w")
    expect_set_up(sum(whole_blobs(blobs).values()) < 150 * MB, "the copy was nearly whole")


def has_folder_with_holes(rig):
    return any("has-holes-tree" in names for _, _, names in os.walk(rig.dir))


@contextlib.contextmanager
def with_the_only_copy():
    with Rig(relays=3) as rig:
        script = f"{rig.task} {rig.counter} run 0 {200 * MB} 0; until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("write", script))
        rig.cli("submit", "w", "write", "--key", "K")
        until(lambda: (rig.job("status", "w/K")["delivered_bytes"] or 0) > 190 * MB, "early segments", 120)
        kill_while_it_copies(rig)
        state = rig.job("wait", "w/K", "--wait", "60s")["state"]
        expect_set_up(state == "succeeded", f"the job is {state}")
        for index in range(0 if os.environ.get("CONTROL") else 3):
            rig.kill(f"relay{index}")
            shutil.rmtree(rig.dir / f"relay{index}/mirror/blobs")
            rig.start_relay(index)
        expect_set_up(has_folder_with_holes(rig), "the job's folder has no holes")
        yield rig


def case_the_result_outlasts_the_restart():
    with with_the_only_copy() as rig:
        start(rig)
        done = rig.cli("fetch", "w/K", "--out", "got", "--wait", "60s", ok=False)
        need(rig.intact("run", "got"), f"the result is lost: {done.stderr[-300:]!r}")
        until(lambda: not has_folder_with_holes(rig), "the deletion of the job's folder", 120)


def case_a_folder_that_cannot_make_the_result_gets_its_bytes_back():
    """One byte near the end has changed, and only the folder had that part."""
    if os.environ.get("CONTROL"):
        return

    def flip(path):
        with open(path, "r+b") as file:
            byte = os.pread(file.fileno(), 1, 180 * MB)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1]), 180 * MB)

    def kept():
        return json.loads(rig.cli("worker", "kept", "--dir", rig.folders["w"], "--json").stdout)

    with with_the_only_copy() as rig:
        (data,) = rig.dir.rglob("jobs/*/out/data.bin")
        flip(data)
        start(rig)
        until(lambda: any("path" in row for row in kept()), "the folder's rescue", 120)
        (row,) = (row for row in kept() if "path" in row)
        flip(Path(row["path"]) / "out/data.bin")
        need(rig.intact("run", row["path"]), "the folder is kept with holes")
        need(row["why"] == "incomplete", f"the changed part passes for output: {row}")


main(globals())
