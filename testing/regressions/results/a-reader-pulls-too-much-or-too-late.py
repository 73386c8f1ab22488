"""A reader pulls only what it needs, and as early as it can."""

import hashlib
import subprocess
from pathlib import Path

from rig import Line, Rig, main, need, shell_task, until

MB = 1_000_000
RUN = """head -c 20000000 /dev/urandom > a.bam; head -c 20000000 /dev/urandom > z.bam; echo log
mkdir qc tiles; seq 20000 > qc/report.html; ln -s qc/report.html latest
seq 3000 | split -l 1 -a 90 - tiles/"""
REPORT = "".join(f"{number}\n" for number in range(1, 20001))


def names(folder: Path) -> list[str]:
    return sorted(str(path.relative_to(folder)) for path in folder.rglob("*") if not path.is_dir())


def case_some_files_of_a_large_result() -> None:
    with Rig(relays=3) as rig:
        line = Line(rig)
        rig.add_worker("w", rig.add_user(urls=line.urls), tasks=shell_task("run", RUN))
        job = rig.job("run", "w", "run")["job"]
        cases = [
            (["qc/report.html"], ["qc/report.html"]),
            (["**/*.html", "stdout", "stderr"], ["qc/report.html", "stdout"]),
            (["latest"], ["latest", "qc/report.html"]),
        ]
        for number, (patterns, expected) in enumerate(cases):
            said = rig.job("fetch", job, "--out", number, "--only", *patterns)
            need(said["files"] == names(rig.dir / str(number)) == expected, f"{patterns}: {said}")
            need((rig.dir / f"{number}/qc/report.html").read_text() == REPORT, "the report differs")
        missing = rig.job("fetch", job, "--out", "none", "--only", "qc", "*.html")
        need("no_such_file" in str(missing) and not (rig.dir / "none").exists(), f"no match gives {missing}")
        need(rig.cli("fetch", job, "--out", "none", "--only", "../a", ok=False).returncode == 2, "it took ..")
        need(rig.cli("logs", job).stdout == "log\n", "the log differs")
        need(line.sent["down"] < 15 * MB, f"{line.sent['down']} bytes came")
        need(rig.job("status", job)["expires_at"], "a part has collected the result")
        rig.cli("fetch", job, "--out", "1")
        need(len(names(rig.dir / "1")) == 3005, "the rest did not join the part")


def case_a_step_takes_one_file_of_a_large_result() -> None:
    with Rig(relays=3) as rig:
        line, owner = Line(rig), rig.add_user()
        digest = shell_task("digest", 'md5sum < "$1"', "reads")
        rig.add_worker("w", owner, tasks=shell_task("run", RUN) + digest)
        rig.add_worker("cpu", owner, urls=line.urls, tasks=digest)
        rig.cli("run", "w", "run", "--key", "K", "--out", "got")
        for path in ("qc/report.html", "latest", "stdout", "z.bam"):
            for worker in ("w", "cpu"):
                said = rig.cli("run", worker, "digest", f"reads=sealrun://w/K/{path}").stdout[:32]
                need(
                    said == hashlib.md5((rig.dir / "got" / path).read_bytes()).hexdigest(),
                    f"{path} on {worker}",
                )
        need(line.sent["down"] < 35 * MB, f"{line.sent['down']} bytes came")


def pulled_while_written(command: list[str], folder: str) -> None:
    """The client is killed once it has much of the run, and the task then changes what it had written."""
    with Rig(relays=3) as rig:
        script = f"""for n in 1 2 3 4 5 6; do head -c 8388608 /dev/urandom > $n; done; seq 500000 > scratch
until [ -e {rig.lab}/go ]; do sleep 0.1; done
rm scratch; mv 1 one; printf new | dd of=2 conv=notrunc status=none; md5sum * > {rig.lab}/sums"""
        line, got = Line(rig), rig.dir / folder
        rig.add_worker("w", rig.add_user(urls=line.urls), tasks=shell_task("run", script))
        rig.sheet(["worker,task,key", "w,run,K"])
        rig.spawn("client", *command)

        def whole_segments() -> list[Path]:
            return [path for path in got.glob(".sealrun-early-*/*") if not path.suffix]

        until(lambda: sum(path.stat().st_size for path in whole_segments()) > 45 * MB, "the early pull", 120)
        need(not any(b"\n499999\n" in path.read_bytes() for path in whole_segments()), "scratch can be read")
        until(lambda: (rig.job("status", "w/K")["delivered_bytes"] or 0) > 40 * MB, "status to show it")
        rig.kill("client")
        before = line.sent["down"]
        (rig.lab / "go").touch()
        rig.cli(*command)
        subprocess.run(["md5sum", "--quiet", "-c", rig.lab / "sums"], cwd=got, check=True)
        need(names(got) == ["2", "3", "4", "5", "6", "one"], f"the folder has {names(got)}")
        need(line.sent["down"] - before < 30 * MB, f"{line.sent['down'] - before} bytes came afterwards")


def case_a_run_is_pulled_while_it_is_written() -> None:
    pulled_while_written(["run", "w", "run", "--key", "K", "--out", "got"], "got")


def case_a_row_is_pulled_while_it_is_written() -> None:
    pulled_while_written(["batch", "sheet.csv", "--out", "got"], "got/K")


if __name__ == "__main__":
    main(globals())
