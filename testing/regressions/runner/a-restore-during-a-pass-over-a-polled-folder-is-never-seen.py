"""A file is restored while the shim lists its polled folder, and the task is writing to a neighbour.

The shim is paused only to hit that moment every time. With CONTROL=1 the neighbour is not written to.
"""

from sites import *

CONTROL = os.environ.get("CONTROL")


def middle_places(folder):
    """Where a listing stands between its first batch of names and its last."""
    fd = os.open(folder, os.O_RDONLY)
    places = dict.fromkeys(os.lseek(fd, 0, os.SEEK_CUR) for _ in os.scandir(fd))
    os.close(fd)
    return list(places)[1:-1]


def pause_in_a_pass(shim, folder, places):
    os.kill(shim, signal.SIGSTOP)
    until(lambda: ") T " in Path(f"/proc/{shim}/stat").read_text(), "the pause")
    for fd in Path(f"/proc/{shim}/fd").iterdir():
        if fd.readlink().name == folder.name:
            place = Path(f"/proc/{shim}/fdinfo/{fd.name}").read_text().split()[1]
            if int(place) in places:
                return True
    os.kill(shim, signal.SIGCONT)
    time.sleep(random.random() / 20)


def case_a_shorter_file_is_noticed():
    with Rig() as rig:
        wait = lambda n: f"echo at-{n} >> {rig.counter}; until [ -e {rig.lab}/{n} ]; do sleep 0.1; done"
        script = f"echo $PPID > {rig.lab}/shim; mkdir tiles; (cd tiles; seq 8000 | xargs touch); sleep 1"
        script += "; mkdir $(seq 1100); f=tiles/$(ls -U tiles | sed -n 1p); echo 1 > $f"
        script += f"; {wait(1)}; echo 2 >> $f; {wait(2)}; echo 3 >> $f; cat $f"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("count", script))
        job = rig.job("submit", "w", "count")["job"]
        until(lambda: rig.starts()["at-1"], "the first line", 60)
        folder = next(rig.dir.glob("w.jobs/work/*/*/out/tiles"))
        first, *_, last = (folder / name for name in os.listdir(folder))
        time.sleep(3)
        shutil.copy2(first, rig.dir / "backup"), (rig.lab / "1").touch()
        until(lambda: rig.starts()["at-2"], "the second line")
        rig.processes["w"].send_signal(signal.SIGSTOP)  # Or it would wake its shim.
        time.sleep(3)
        shim = int((rig.lab / "shim").read_text())
        places = middle_places(folder)
        until(lambda: pause_in_a_pass(shim, folder, places), "a pass", 120)
        shutil.copy2(rig.dir / "backup", first)
        time.sleep(0.02)
        CONTROL or last.write_text("as the task would")
        os.kill(shim, signal.SIGCONT), rig.processes["w"].send_signal(signal.SIGCONT)
        time.sleep(4)
        (rig.lab / "2").touch()
        ended = rig.job("wait", job, "--wait", "60s")
        need(ended["state"] != "succeeded", f"it succeeded with the lines {ended['stdout'].split()}")


main(globals())
