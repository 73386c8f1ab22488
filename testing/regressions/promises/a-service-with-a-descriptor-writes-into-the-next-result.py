from steps import *

TRIGGER = not os.environ.get("CONTROL")


SNAP = """import _socket, os, sys
line = _socket.socket(_socket.AF_UNIX)
line.connect(sys.argv[1])
line.sendmsg([b"x"], [(_socket.SOL_SOCKET, _socket.SCM_RIGHTS, os.open(".", os.O_RDONLY).to_bytes(4, sys.byteorder))])
line.recv(1)
"""


def case_a_late_writer_never_reaches_another_jobs_result():
    """A task hands its folder to a service, which saves Alice's image late, while Bob's job of that task runs."""
    with Rig() as rig, socket.socket(socket.AF_UNIX) as service:
        service.bind(str(rig.lab / "s"))
        service.listen()
        service.settimeout(30)
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=f"[tasks.snap]\ncommand = {json.dumps(['/usr/bin/python3', '-S', '-I', '-c', SNAP, str(rig.lab / 's')])}\n",
        )
        rig.cli("tasks", "w")
        stop(rig)
        config = rig.folders["w"] / "worker.toml"
        config.write_text("slots = 1\n" + config.read_text())
        start(rig)
        rig.add_colleague("bob")
        for attempt in range(20):
            run = rig.spawn("run", "run", "w", "snap")
            with service.accept()[0] as line:
                alices = socket.recv_fds(line, 1, 1)[1][0]
            run.wait()
            run = rig.spawn("run", "run", "w", "snap", "--out", f"got{attempt}", user="bob")
            with service.accept()[0] as line, contextlib.suppress(OSError):
                line.recv(1)
                if TRIGGER:
                    os.close(os.open("alices-image.txt", os.O_CREAT | os.O_WRONLY, dir_fd=alices))
            code, names = run.wait(), [path.name for path in (rig.dir / f"got{attempt}").rglob("*.txt")]
            need(
                not names,
                f"in attempt {attempt + 1}, Bob's run exited {code} with {names} in its signed result",
            )


main(globals())
