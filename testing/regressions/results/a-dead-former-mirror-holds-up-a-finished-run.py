"""A lab has replaced a dead mirror by the guide. Later the worker is killed while it seals a result. CONTROL=1 leaves the dead mirror a member."""

from unittest import mock

from instruments import *


def mirrors(rig):
    return json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)["journal"][
        "mirrors"
    ]


def use(rig, addresses):
    rig.cli(
        "worker",
        "mirrors",
        "--dir",
        rig.folders["w"],
        *(word for address in addresses for word in ("--use", address)),
    )
    until(
        lambda: {it["address"] for it in mirrors(rig) if it["role"] == "member"} == set(addresses),
        "the change of mirrors",
        60,
    )
    time.sleep(3)


def replace_a_dead_mirror(rig):
    own = []
    for name in ("m0", "m1", "m2", "m3"):
        rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
        until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "the mirror's address")
        own.append((rig.dir / f"{name}.out").read_text().strip())
    use(rig, own[:3])
    rig.kill("m0")
    if os.environ.get("CONTROL") != "1":
        use(rig, own[1:])


def kill_while_it_seals(rig, least):
    """After the task's exit, with so many bytes of a blob or segment on the disk."""
    folder, worker, end = rig.folders["w"], rig.processes["w"], time.monotonic() + 60

    def is_sealing():
        with contextlib.suppress(FileNotFoundError):
            return any(folder.with_suffix(".jobs").glob("jobs/*/out")) and any(
                path.stat().st_blocks * 512 > least for path in folder.glob("blobs/*.part")
            )

    while True:
        need(time.monotonic() < end, "the sealing was missed; run this again")
        worker.send_signal(signal.SIGSTOP)
        time.sleep(0.002)
        if is_sealing():
            return rig.kill("w")
        worker.send_signal(signal.SIGCONT)
        time.sleep(0.005)


def case_a_tree_is_stored_although_a_former_mirror_is_dead():
    restart_while_sealing(400_000_000, 0)


def case_so_is_a_blob_that_is_sealed_in_place():
    # With three mirrors, only a user who cannot read a tree gets a blob.
    with mock.patch.dict(os.environ, SEALRUN_TEST_RESULTS="blobs"):
        restart_while_sealing(250_000_000, 40e6, disk_megabytes=320)


def case_so_is_a_tree_whose_segments_have_left_early():
    with Rig() as rig:
        script = (
            f"{rig.task} {rig.counter} run 0 400000000 0 && until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        )
        rig.add_worker("w", rig.add_user(), tasks=shell_task("early", script, more="require_key = true"))
        replace_a_dead_mirror(rig)
        rig.job("submit", "w", "early", "--key", "K")
        until(
            lambda: sum(sum(whole_blobs(rig.dir / it).values()) for it in ("m1", "m2", "m3")) > 80e6,
            "early segments",
            60,
        )
        rig.kill("w")
        (rig.lab / "go").touch()
        restart_and_fetch(rig)


def restart_while_sealing(size, least, disk_megabytes=None):
    with Rig() as rig:
        # The file appears only at the exit, so none of it leaves early and all is still to be sealed.
        script = f'SEALRUN_OUT="$TMPDIR" {rig.task} {rig.counter} run 0 {size} 0 && mv "$TMPDIR/data.bin" .'
        tasks = shell_task("late", script, more="require_key = true")
        rig.add_worker(
            "w", rig.add_user(), tasks=tasks, under=disk_megabytes and rig.small_disk(disk_megabytes)
        )
        replace_a_dead_mirror(rig)
        rig.job("submit", "w", "late", "--key", "K")
        kill_while_it_seals(rig, least)
        restart_and_fetch(rig)


def restart_and_fetch(rig):
    start(rig)
    job = rig.job("wait", "w/K", "--out", "out", "--wait", "50s")
    need(
        job["state"] == "succeeded" and rig.intact("run", "out"),
        f"50 s after the restart the job is {job['state']} ({job['waiting']}), with the mirrors {[(it['role'], it['state']) for it in mirrors(rig)]}",
    )


if __name__ == "__main__":
    main(globals())
