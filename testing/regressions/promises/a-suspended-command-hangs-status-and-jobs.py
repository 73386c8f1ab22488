from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_status_and_jobs_never_wait_for_a_suspended_command():
    """A `submit` is stopped, as by Ctrl-Z, in each of its first syncs in turn."""
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        job = rig.job("run", "w", "spend", "tag=warm")["job"]
        for nth in (1, 2, 3) if TRIGGER else (1,):
            trace = [
                "strace",
                "-f",
                "-o",
                rig.dir / "trace",
                "-e",
                "trace=fdatasync",
                "-e",
                f"inject=fdatasync:signal=STOP:when={nth}",
            ]
            held = subprocess.Popen(
                [*trace, BINARY, "submit", "w", "spend", f"tag=t{nth}"],
                env=rig.env("alice"),
                start_new_session=True,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            hung = []
            try:
                time.sleep(3)
                for args in (["jobs"], ["status", job]):
                    try:
                        subprocess.run([BINARY, *args], env=rig.env("alice"), capture_output=True, timeout=20)
                    except subprocess.TimeoutExpired:
                        hung.append(args[0])
            finally:
                os.killpg(held.pid, signal.SIGKILL)
                held.wait()
            need(not hung, f"with a submit stopped in its sync {nth}, {hung} gave no answer in 20 s")


main(globals())
