"""One sample of examples/pipeline/run fails. The others must still reach their results. Run it from the project's root."""

from rig import *

RUN = Path(os.environ.get("SEALRUN_SRC", "."), "examples/pipeline/run").resolve()
TASKS = (
    shell_task(
        "demultiplex", 'while read -r name bases; do echo $bases > $name.fastq; done < "$2"', "sheet", "reads"
    )
    + shell_task("index", 'cp "$1" genome', "fasta")
    + """[tasks.align]
command = ["sh", "-c", 'grep -v CORRUPT "$0" > $1.bam', "{reads}", "{sample}"]
params = { reads.type = "file", genome.type = "file", sample.type = "string" }
[tasks.call]
command = ["cat", "{bams}"]
params = { genome.type = "file", bams = { type = "file", many = true } }
"""
)


def case_the_pipeline_carries_on_with_the_good_samples():
    need(RUN.exists(), "run it from the project's root, or set SEALRUN_SRC")
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(urls=Line(rig, rtt_s=0.04).urls), tasks=TASKS)
        shutil.copy(RUN.with_name("SampleSheet.csv"), rig.dir)
        (rig.lab / "sealrun").symlink_to(BINARY)
        second = "ACGT" if os.environ.get("CONTROL") else "CORRUPT"
        (rig.dir / "plate.fastq").write_text(f"P1 ACGT\nP2 {second}\nP3 ACGT\n")
        (rig.dir / "genome.fa").write_text("ACGT\n")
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
            if not (rig.dir / f"results/r1-align-{sample}/{sample}.bam").exists()
        ]
        need(not lacking, f"three runs exited with {codes}, and the good samples {lacking} have no result")
        # The last step needs every sample, so it must not pass off the good ones as the whole plate.
        last, is_whole = rig.job("status", "w/r1-call"), second == "ACGT"
        ending = ("succeeded", True) if is_whole else ("failed", False)
        need((last["state"], last["started"]) == ending, f"the last step is {last['state']}: {last['note']}")
        need(all((code == 0) == is_whole for code in codes), f"three runs exited with {codes}")


main(globals())
