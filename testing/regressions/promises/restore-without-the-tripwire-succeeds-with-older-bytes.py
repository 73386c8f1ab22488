from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_restored_output_file_is_never_signed_as_a_success():
    """A backup of the worker's folder is put back while a run goes on, and leaves the tripwire out."""
    with Rig(relays=3) as rig:
        step = lambda n: (
            f"echo cycle{n} >> reads.txt; touch {rig.lab}/at{n}; until [ -e {rig.lab}/go{n} ]; do sleep 0.1; done; "
        )
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task(
                "seq", step(1) + step(2) + "echo cycle3 >> reads.txt", more="require_key = true"
            ),
        )
        job = rig.job("submit", "w", "seq", "--key", "FC1")["job"]
        until((rig.lab / "at1").exists, "the first cycle")
        subprocess.run(["rsync", "-a", f"{rig.folders['w']}/", rig.dir / "backup"], capture_output=True)
        time.sleep(2)
        (rig.lab / "go1").touch()
        until((rig.lab / "at2").exists, "the second cycle")
        if TRIGGER:
            subprocess.run(
                ["rsync", "-a", "--exclude=*.tripwire", f"{rig.dir}/backup/", rig.folders["w"]],
                capture_output=True,
            )
        time.sleep(2)
        (rig.lab / "go2").touch()
        end = rig.job("fetch", job, "--out", "got", "--wait", "30s")
        reads = (rig.dir / "got/reads.txt").read_text().split()
        need(
            end["state"] == "succeeded" and reads == ["cycle1", "cycle2", "cycle3"],
            f"{end['state']}, with {reads} and the note {end.get('note')!r}",
        )


main(globals())
