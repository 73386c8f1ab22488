"""A program submits, follows, cancels and collects through `serve`, with the command line's guards."""

from served import *

LINKS = """
[tasks.links]
command = ["sh", "-c", 'mkdir d; echo 1 > "d/a [b].txt"; ln -s /etc/passwd out; echo begun; while [ ! -e "$0" ]; do sleep 0.05; done; echo done', "{gate}"]
params.gate = { type = "string" }
"""


def case_a_repeat_starts_nothing_even_across_a_restart():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        api, reagent = Served(rig), row("reagent", "FC1", tag="FC1", seconds="held", bytes=500_000)
        keyless = row("spend", tag="S", seconds="held")
        job, open_job = (api.expect(200, "/v1/jobs", it)["job"] for it in (reagent, keyless))
        api.restart()
        need(api.expect(200, "/v1/jobs", reagent)["job"] == job, "the repeat is another job")
        said = api.expect(409, "/v1/jobs", keyless, code="already_open")
        need(said["error"]["job"]["job"] == open_job, f"it does not name the open job: {said}")
        need(
            api.expect(409, "/v1/jobs", row("reagent", "FC1", tag="other"))["state"] == "conflict",
            "no conflict",
        )
        api.expect(409, f"/v1/jobs/{job}/files/data.bin", code="not_over")
        rig.let_end("FC1", "S")
        need(api.end_of("w%2FFC1")["state"] == api.end_of(open_job)["state"] == "succeeded", "they failed")
        (rig.dir / "one").mkdir()
        (rig.dir / "one/data.bin").write_bytes(api.expect(200, f"/v1/jobs/{job}/files/data.bin"))
        api.expect(200, f"/v1/jobs/{job}/fetch", {"out": str(rig.dir / "all")})
        need(rig.intact("FC1", "one") and rig.intact("FC1", "all"), "the result differs")
        need(api.expect(200, f"/v1/jobs/{job}", method="DELETE")["deleted"], "it is not deleted")
        api.expect(410, f"/v1/jobs/{job}/files/data.bin")
        need(rig.starts() == {"FC1": 1, "S": 1}, f"starts: {dict(rig.starts())}")
        need(len(api.expect(200, "/v1/jobs")) >= 2, "the list lacks them")


def case_a_request_for_a_worker_that_is_off_is_pending_and_then_runs():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        api = Served(rig)
        rig.kill("w")
        jobs = [api.expect(202, "/v1/jobs?wait=1s", row("spend", key, tag=key))["job"] for key in "AB"]
        api.expect(202, f"/v1/jobs/{jobs[1]}/cancel?wait=1s", method="POST")
        rig.start_worker("w")
        need([api.end_of(job)["state"] for job in jobs] == ["succeeded", "cancelled"], "wrong ends")
        need(rig.starts() == {"A": 1}, f"starts: {dict(rig.starts())}")


def case_logs_come_live_and_only_the_results_own_files_are_served():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=LINKS)
        api, gate = Served(rig), rig.lab / "gate"
        job = api.expect(200, "/v1/jobs", row("links", gate=str(gate)))["job"]
        with api.open(f"/v1/jobs/{job}/logs?follow=true") as logs:
            need(json.loads(logs.readline()) == {"stream": "stdout", "text": "begun\n"}, "no live log")
            gate.touch()
            need("".join(json.loads(line)["text"] for line in logs) == "done\n", "the rest is wrong")
        api.end_of(job)
        need(api.expect(200, f"/v1/jobs/{job}/files/d/a%20%5Bb%5D.txt") == b"1\n", "the file differs")
        for path in "out", "d", "d/*", "absent", "..%2F..%2Fetc%2Fpasswd", "%2Fetc%2Fpasswd":
            status, body = api.call(f"/v1/jobs/{job}/files/{path}")
            need(status in (400, 404), f"{path} gave {status}: {body}")


def case_strangers_and_mistakes_are_refused():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        need(rig.cli("serve", "--listen", "0.0.0.0:0", ok=False).returncode, "it listened beyond loopback")
        api, sound = Served(rig), row("spend", tag="X")
        need((rig.dir / "alice/serve.token").stat().st_mode & 0o077 == 0, "others can read the token")
        for path, body in ("/v1/jobs", sound), ("/openapi.json", None), ("/v1/absent", None):
            api.expect(401, path, body, code="bad_token", Authorization="Bearer wrong")
            api.expect(401, path, body, code="bad_token", Authorization="")
            api.expect(403, path, body, code="other_origin", Origin="http://lims.example")
            api.expect(403, path, body, code="other_origin", Host=f"localhost.example:{api.port}")
        api.expect(413, "/v1/jobs", b"", code="too_large", **{"Content-Length": str(10**10)})
        api.expect(404, "/v1/jobs", sound | {"worker": "x"}, code="unknown_worker")
        api.expect(400, "/v1/jobs?agian=true", sound, code="usage")
        for bad in b"{", b"[]", b"{}", sound | {"kye": "K"}, row("spend"), row("reagent", tag="X"), row("x"):
            need(api.expect(400, "/v1/jobs", bad)["error"]["message"], f"{bad} gave no reason")
        need(not rig.starts() and not api.expect(200, "/v1/jobs"), "something was sent")
        described = api.expect(200, "/openapi.json")
        need("/v1/jobs/{job}/files/{path}" in described["paths"], f"paths: {list(described['paths'])}")
        fields = set(api.expect(200, "/v1/jobs", sound)) - set(
            described["components"]["schemas"]["Job"]["properties"]
        )
        need(not fields, f"the description lacks {fields}")


main(globals())
