"""`fetch --only` saves the files that bash finds with the same pattern."""

from steps import *

NAMES = "S1.fq S2.fq Undetermined.fq ^.fq '[.fq' '].fq' '!.fq' é.fq qc/S1.html qc/deep/S2.html"
PATTERNS = "[^U]*.fq [!U]*.fq S[^1].fq [S^]* [[^].fq [^]].fq [^^].fq [^é].fq S** **.fq qc/**/*.html"

with Rig() as rig:
    rig.add_worker("w", rig.add_user(), tasks=shell_task("make", f"mkdir -p qc/deep; touch {NAMES}"))
    rig.cli("run", "w", "make", "--key", "K", "--out", "all")
    for number, pattern in enumerate(PATTERNS.split()):
        shell = ["env", "LC_ALL=C.UTF-8", "bash", "-O", "globstar", "-c", f"echo {pattern}"]
        wanted = sorted(subprocess.check_output(shell, cwd=rig.dir / "all", text=True).split())
        out = rig.dir / f"only{number}"
        rig.cli("fetch", "w/K", "--out", out, "--only", pattern)
        saved = sorted(str(path.relative_to(out)) for path in out.rglob("*") if path.is_file())
        need(saved == wanted, f"{pattern} saved {saved}, and not {wanted}")
