"""examples/snakemake, unchanged, is run with `run=1.1` and then `run=1.10`. The control uses R1 and R2.
Needs snakemake and seqtk."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))
EXAMPLE = Path("examples/snakemake").resolve()


def case_changing_run_gives_a_second_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=(EXAMPLE / "worker-tasks.toml").read_text())
        (reads := rig.dir / "flow/reads").mkdir(parents=True)
        shutil.copy(EXAMPLE / "reads/A.fastq", reads)
        path = f"{BINARY.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}"
        env = rig.env("alice") | {"PATH": path, "XDG_CACHE_HOME": str(rig.dir / "cache")}
        for run in ["R1", "R2"] if CONTROL else ["1.1", "1.10"]:
            command = [
                "snakemake",
                "-s",
                EXAMPLE / "Snakefile",
                "--cores",
                "1",
                "--config",
                "worker=w",
                f"run={run}",
            ]
            done = subprocess.run(command, cwd=reads.parent, env=env, capture_output=True)
        saved = [it.name for it in reads.parent.glob("results/*")]
        is_refused = not CONTROL and done.returncode and b"must be text" in done.stdout + done.stderr
        need(len(saved) == 2 or is_refused, f"exit {done.returncode}, and the results are {saved}")


main(globals())
