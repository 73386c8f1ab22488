# A row of commas takes 45 times its size in memory

**Found by** a model that tested the clients, as a lead. Another wrote the script.

**How it showed.** A sheet of 30 MB took 1,361 MiB before it was refused.

**Cause.** Each empty cell became a string, with no limit on a row's length.

**Fix.** A line of over 2 MiB is refused before it is parsed.

**Cost.** That limit. A row that quotes line breaks among its commas can still pass it.

**Test.** `testing/regressions/client/a-sheet-of-commas-takes-gigabytes.py`.
