"""examples/snakemake, unchanged, is run again after nine days with a longer `wait`. Needs snakemake and seqtk."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))
EXAMPLE = Path("examples/snakemake").resolve()
SNAKEMAKE = shutil.which("snakemake", path=f"{Path(sys.executable).parent}:{os.environ['PATH']}")


def case_running_the_example_again_keeps_its_results():
    need(SNAKEMAKE, "install snakemake")
    with Rig() as rig:
        rig.add_worker(
            "w", rig.add_user(), tasks=(EXAMPLE / "worker-tasks.toml").read_text(), env=fake_clock(rig)
        )
        (flow := rig.dir / "flow/reads").mkdir(parents=True)
        (flow / "A.fastq").write_text((EXAMPLE / "reads/A.fastq").read_text() * 3000)
        env = rig.env("alice") | {
            "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
            "XDG_CACHE_HOME": str(rig.dir / "cache"),
        }

        def snakemake(*more):
            command = [
                SNAKEMAKE,
                "-s",
                EXAMPLE / "Snakefile",
                "--cores",
                "1",
                "--config",
                "worker=w",
                "run=R1",
                *more,
            ]
            return subprocess.run(command, cwd=flow.parent, env=env, capture_output=True, text=True)

        result = flow.parent / "trimmed/A/trimmed.fastq"
        need(snakemake().returncode == 0 and result.stat().st_size > 100_000, "the first run failed")
        time.sleep(2)
        pass_days(rig, 9)
        again = snakemake(*([] if CONTROL else ["wait=2h"]))
        said = [line for line in again.stderr.splitlines() if line.startswith("error:")][-1:]
        need(result.exists(), f"the result is gone from the disk and from the worker: {said}")


main(globals())
