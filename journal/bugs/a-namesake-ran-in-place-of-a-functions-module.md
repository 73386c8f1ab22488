# A namesake ran in place of a function's module

**Found by** a model that [reviewed functions](../review-of-functions-and-sweeps.md). No release had this.

**How it showed.** A file or package of the module's name appeared earlier in Python's search. Jobs ran it with no reload, under the approved definition.

**Cause.** The worker looked for the module when it read its settings, and covered that file. Each import then searched again.

**Fix.** The importing process repeats the worker's search before it imports anything of the task's. If it finds another file, the job fails and names both.

**What was weighed.** An edited module makes jobs wait, which is kinder to a reagent's key. To do so here, the shim would have to start Python before every job,
or know its search. Forcing the approved file would take a loader for each of plain, namespace, zipped and editable packages.

**What is left.** Python runs other files of those folders too, such as a package's `__init__.py`, a `sitecustomize.py` and whatever the module imports. Only `covers` guards them.

**Test.** `test_a_namesake_of_the_module_runs_only_after_a_reload`, in `python/tests/test_functions.py`.
