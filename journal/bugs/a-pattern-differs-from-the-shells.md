# A pattern meant something else than in a shell

`fetch --only '[^U]*.fq'` saved `Undetermined.fq` and no sample, and exited with 0. The `glob` crate negates a set only with `!`, and
takes `^` for a member. It also refuses `S**`, which then matched nothing.

Both are now respelt before the crate sees them. `testing/regressions/results/a-pattern-differs-from-the-shells.py` compares eleven
patterns with bash. A wildcard still does not look inside a link to a folder, and the manual says so.
