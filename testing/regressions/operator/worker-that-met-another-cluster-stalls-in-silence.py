"""At a worker's first start, its URL leads to another cluster. The mistake is then mended."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")


class Misdirected(Line):
    wrong_port = None

    async def bridge(self, near_in, near_out, port):
        await super().bridge(near_in, near_out, self.wrong_port or port)


def case_a_worker_that_met_another_cluster_works_or_warns():
    with Rig() as rig, Rig() as other:
        line = Misdirected(rig)
        line.wrong_port = other.ports[0] if TRIGGER else None
        folder = rig.folders["w"] = rig.dir / "w"
        flags = (*rig.relay_flags(line.urls), "--owner", rig.add_user())
        address = rig.cli("worker", "init", "--dir", folder, *flags).stdout.strip()
        with open(folder / "worker.toml", "a") as config:
            config.write(rig.counted_tasks())
        start(rig)
        time.sleep(2)
        line.wrong_port = None
        other.kill("relay0")
        rig.cli("add", "w", address)
        job = rig.job("run", "w", "spend", "tag=first", "--wait", "60s")
        warnings = [said for said in (rig.dir / "w.err").read_text().splitlines() if "WARN" in said]
        need(
            job["state"] == "succeeded" or any("mirror" in said for said in warnings),
            f"after 60 s the job is {job['state']}, and the worker's log has no warning about its mirrors",
        )


main(globals())
