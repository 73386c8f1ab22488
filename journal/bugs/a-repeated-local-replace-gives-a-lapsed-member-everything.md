# A repeated local `--replace` gave a lapsed member her tasks back

**Found by** a model that reviewed the fixes of access.

**How it showed.** After the same `worker allow --replace` twice, she ran a reagent past her grant's end.

**Cause.** `take_name` asked whether the name follows the roster only if its address changed.

**Fix.** It asks for every `--replace` with no tasks.

**Test.** `testing/regressions/access/a-repeated-local-replace-gives-a-lapsed-member-everything.py`.

**Cost.** None known. The command still says `allowed` when the roster gives her nothing.
