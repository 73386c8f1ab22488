"""`serve` stops while a log is followed over HTTP/1.0, which nginx speaks to it by default. The control speaks 1.1."""

from served import *

VERSION = "1.1" if os.environ.get("CONTROL") else "1.0"
NGINX = """daemon off; master_process off; pid nginx.pid; events {{}}
http {{
  access_log off; client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
  server {{ listen 127.0.0.1:{door}; location / {{ proxy_pass http://127.0.0.1:{port}; proxy_buffering off; {more} }} }}
}}"""


def start_a_log(rig):
    rig.add_worker("w", rig.add_user(), tasks=shell_task("assay", "echo begun; sleep 100; echo done"))
    server = Served(rig)
    return server, server.expect(200, "/v1/jobs", row("assay", "K"))["job"]


def check(rig, server, job, port, version):
    """A refusal of HTTP/1.0 would do too."""
    curl = [
        "curl",
        "-sfN",
        "--noproxy",
        "*",
        f"--http{version}",
        "-H",
        f"Authorization: Bearer {server.token}",
    ]
    url = f"http://127.0.0.1:{port}/v1/jobs/{job}/logs?follow=true"
    reader = subprocess.Popen([*curl, url], stdout=subprocess.PIPE, text=True)
    text = reader.stdout.readline()
    rig.processes["serve-alice"].terminate()
    text += reader.communicate(timeout=60)[0]
    rig.cli("cancel", job, ok=False)
    need(reader.returncode, f"the job was still running, and curl exited with 0 after {text!r}")


def case_directly():
    with Rig() as rig:
        server, job = start_a_log(rig)
        check(rig, server, job, server.port, VERSION)


if shutil.which("nginx"):

    def case_through_nginx():
        with Rig() as rig:
            (server, job), door = start_a_log(rig), free_port()
            more = "proxy_http_version 1.1;" * (VERSION == "1.1")
            (rig.dir / "nginx.conf").write_text(NGINX.format(door=door, port=server.port, more=more))
            rig.processes["nginx"] = subprocess.Popen(
                ["nginx", "-p", rig.dir, "-c", "nginx.conf", "-e", "nginx.err"]
            )
            until((rig.dir / "nginx.pid").exists, "nginx")
            check(rig, server, job, door, "1.1")


main(globals())
