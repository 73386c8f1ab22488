from steps import *

TRIGGER = not os.environ.get("CONTROL")


from outside import link  # testing/outside, the client that was written from the specification.
from outside.session import Identity


def case_an_unkeyed_result_reaches_the_mirrors_in_a_rush():
    """Other workers wait in line after an outage. The worker's disk is lost 15 s after a keyless job has ended."""
    with Rig(relays=3) as rig, contextlib.ExitStack() as stack:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm", "bytes=1000000", "--key", "warm")
        others = [
            stack.enter_context(link.dial([f"--relay={url}"], Identity(os.urandom(32))))
            for url in rig.urls
            for _ in range(150 * TRIGGER)
        ]
        over = threading.Event()
        stack.callback(over.set)

        def wait_in_line():
            for _ in range(60):
                for other in others:
                    with contextlib.suppress(OSError):
                        other.send(link.frame([15, 1000]))
                if over.wait(1):
                    return

        threading.Thread(target=wait_in_line, daemon=True).start()
        time.sleep(3)
        job = rig.job("submit", "w", "spend", "tag=FC1", "bytes=1000000")["job"]
        until(Path(f"{rig.counter}.FC1.md5").exists, "the run's end")
        time.sleep(15)
        over.set()
        rig.kill("w")
        until(
            lambda: remove_the_workers_folders(rig),
            "the disk to go",
        )
        rig.cli("worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
        start(rig)
        end = rig.job("fetch", job, "--out", "got", "--wait", "40s")
        need(
            end.get("state") == "succeeded" and rig.intact("FC1", "got"),
            f"the finished run is {end.get('state')}, with the files {end.get('files')}: {end.get('note')}",
        )


main(globals())
