"""One sample of examples/pipeline/run fails. The others must still reach their results. Run it from the project's root."""

from rig import *

RUN = Path(os.environ.get("SEALRUN_SRC", "."), "examples/pipeline/run").resolve()
TASKS = (
    shell_task("trim", 'grep -v CORRUPT "$1" > trimmed.fastq', "reads")
    + shell_task("align", 'cp "$1" aligned.sam', "reads", more='params.sample = { type = "string" }')
    + shell_task("sort", 'cp "$1" sorted.bam', "alignments")
)


def case_the_pipeline_carries_on_with_the_good_samples():
    need(RUN.exists(), "run it from the project's root, or set SEALRUN_SRC")
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(urls=Line(rig, rtt_s=0.04).urls), tasks=TASKS)
        shutil.copy(RUN.with_name("SampleSheet.csv"), rig.dir)
        (rig.dir / "fastq").mkdir()
        (rig.lab / "sealrun").symlink_to(BINARY)
        for sample in ("P1", "P2", "P3"):
            is_bad = sample == "P2" and not os.environ.get("CONTROL")
            (rig.dir / f"fastq/{sample}.fastq").write_text("CORRUPT\n" if is_bad else "ACGT\n")
        env = rig.env("alice") | {"PATH": f"{rig.lab}:{os.environ['PATH']}"}
        codes = [
            subprocess.run(
                [RUN, "SampleSheet.csv", "w", "r1"], cwd=rig.dir, env=env, capture_output=True, timeout=60
            ).returncode
            for _ in range(3)
        ]
        lacking = [
            sample
            for sample in ("P1", "P3")
            if not (rig.dir / f"results/r1-sort-{sample}/sorted.bam").exists()
        ]
        need(not lacking, f"three runs exited with {codes}, and the good samples {lacking} have no result")


main(globals())
