"""Eight callers of `serve` stop reading a long log, as behind a dead tunnel. In the control there are seven."""

from approved import *

CHATTY = shell_task("chatty", "yes 'a line of a very long log' | head -c 200000000")


def case_another_jobs_log_still_comes():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=CHATTY)
        api = Served(rig)
        for job in row("chatty", "A"), row("spend", "B", tag="B", bytes=5_000_000):
            api.end_of(api.expect(200, "/v1/jobs", job)["job"])
        stalled = [api.open("/v1/jobs/w%2FA/logs") for _ in range(7 if CONTROL else 8)]
        time.sleep(3)
        try:
            lines = api.expect(200, "/v1/jobs/w%2FB/logs")
        except TimeoutError:
            status = Path(f"/proc/{rig.processes['serve-alice'].pid}/status").read_text()
            memory = int(status.split("VmRSS:")[1].split()[0]) >> 10
            for answer in stalled:
                answer.close()
            after = api.call("/v1/jobs/w%2FB/logs")
            need(
                False,
                f"B's log had no answer in 90 s, and the server held {memory} MiB; with them gone: {after}",
            )
        need(lines == [{"stream": "stdout", "text": "done B\n"}], f"it gave {lines}")


main(globals())
