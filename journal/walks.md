# Walks of the command line

**Problem.** Two thirds of the bugs that models found in 0.6.0 need no fault: two features meet in plain use. The other checks put simple work under hard faults.

**What was built.** A model that wrote none of the product built `testing/walks`. Beyond ordinary commands it has a laptop that goes offline, is synchronised
or starts afresh, two commands at once, and commands that are killed. There is one relay node, and workers only stop cleanly.

**On 0.6.0,** seeds 1 to 150 took 16 to 50 s each on a busy machine of 8 cores. The failures were matched to bugs by reading their logs.

| Seeds | Result |
|---|---|
| 137 of them, with all of 12 to 58 | Passed |
| 11, 59, 67, 85, 107, 121, 125, 127 | Known: a cancel turned an analysis's key into a reagent's |
| 65 | Known: a set of cancels missed a key's replacement |
| 80, 140 | New: `--retry-failed` ran a row again that had succeeded on another machine |
| 95 | New: a step that was cancelled before it was sent stayed cancelled |
| 142 | Untraced |

**It fell short.** With an earlier version, it rediscovered 3 of the 41 known bugs of clients and pools, where 25 had been expected, and none of the pools'. Those
mostly need members that differ, readers, or faults. The demands that no runnable job waits and that a restart fails none never fired, so they are unproven.
Nobody has measured whether a seed repeats its result, so CI plays none yet.
