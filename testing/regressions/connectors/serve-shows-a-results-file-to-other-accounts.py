"""Another account looks in TMPDIR while a LIMS downloads a file. In the control, the server's umask is 077."""

from approved import *

PRIVATE = shell_task("private", "yes 'patient 4711 BRCA1 positive' | head -c 50000000 > calls.vcf")


def case_a_stranger_reads_nothing():
    os.umask(0o022)
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=PRIVATE)
        rig.cli("run", "w", "private", "--key", "K")
        # As /tmp is.
        os.chmod(shared := tempfile.mkdtemp(), 0o1777)
        os.environ["TMPDIR"] = shared
        os.umask(0o077 if CONTROL else 0o022)
        api = Served(rig)

        def stranger():
            look = ["find", shared, "-type", "f", "-exec", "head", "-n1", "{}", ";"]
            return subprocess.run(
                look, user=65534, group=65534, extra_groups=[], cwd="/", capture_output=True
            ).stdout

        with api.open("/v1/jobs/w%2FK/files/calls.vcf") as answer:
            need(answer.status == 200, f"it gave {answer.status}")
            during = stranger()
            rig.kill("serve-alice")
        after = stranger()
        need(
            not during and not after,
            f"the account nobody read {during} during the call, and {after} after a kill",
        )


main(globals())
