"""`sealrun serve`, and a caller of it."""

import http.client

from steps import *


class Served:
    def __init__(self, rig, user="alice"):
        self.rig, self.user, self.port = rig, user, free_port()
        self.start()

    def start(self):
        self.rig.spawn(f"serve-{self.user}", "serve", "--listen", f"127.0.0.1:{self.port}", user=self.user)

        def answers():
            with contextlib.suppress(OSError):
                self.token = (self.rig.dir / self.user / "serve.token").read_text().strip()
                return self.call("/openapi.json")[0] == 200

        until(answers, "the server", 60)

    def restart(self):
        self.rig.kill(f"serve-{self.user}"), self.start()

    def open(self, path, body=None, method=None, **headers):
        usual = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        data = body if body is None or isinstance(body, bytes) else json.dumps(body, indent=1)
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=90)
        connection.request(method or ("GET" if body is None else "POST"), path, data, usual | headers)
        return connection.getresponse()

    def call(self, *args, **more):
        """The status, and the body, which is parsed if it is JSON or lines of it."""
        with self.open(*args, **more) as answer:
            kind, body = answer.getheader("Content-Type"), answer.read()
        if kind == "application/x-ndjson":
            return answer.status, [json.loads(line) for line in body.splitlines()]
        return answer.status, json.loads(body) if kind == "application/json" else body

    def expect(self, status, *args, code=None, **more):
        got, body = self.call(*args, **more)
        need(got == status and (not code or body["error"]["code"] == code), f"{args} gave {got}: {body}")
        return body

    def end_of(self, job):
        until(lambda: self.expect(200, f"/v1/jobs/{job}")["outcome_digest"], f"the end of {job}", 60)
        return self.expect(200, f"/v1/jobs/{job}")


def row(task, key=None, **params):
    return {"worker": "w", "task": task, "key": key, "params": params}
