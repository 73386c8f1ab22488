# A quicker CI

**Problem.** `.ci/run` took 2,515 s at 3df5ca70 on 32 cores. Its seven timed stages ran in turn, although they mostly sleep. It built the
Python package four times, in three environments, and the program in one code unit with link-time optimisation.

**Design.** There are two phases. The first fills every core with builds, lints and searches. The second runs what depends on real timers,
in four lanes, each stage in network, IPC, mount and PID namespaces of its own.

| Change | Before | After |
|---|---|---|
| Timed stages in lanes | 1,922 s, their sum in the run below | 557 s, the longest lane |
| The tests' build at `opt-level = 1` | The simulator's stories had not ended after 360 s, and the command line's slow tests took 426 s | 317 s for the whole workspace, and 105 s |
| No incremental cache | A debug build of about 12 GB | 3.7 GB, still unoptimised |
| Windows and macOS built side by side | Not over after 550 s | 434 s |
| The model's files side by side | 707 and 900 s | 455 s, with other searches |
| A profile without link-time optimisation; one wheel; one environment | | Not measured alone |

Other work shared the machine in all these runs, and more of it in the earlier ones, so all rows but the first and third overstate their gain.

**One run in a fresh clone of 915f1973** took about 1,050 s and left 17 GB. Two of its stages failed on outdated expectations.

| Phase | Stages, in seconds |
|---|---|
| First, side by side | model 455, ports' build 434, lint 397, tests' build 375, program 374, simulator 367, next release 308, 0.3.0 263, wheel 261, alerts 20 |
| Second, lane 1 | regressions 544, mixed releases 13 |
| Lane 2 | tests 317, Python 49, Snakemake 16, pipeline 4, ports 34 |
| Lane 3 | slow tests 446 |
| Lane 4 | the outside check's scenes 299, and its load 234 |

**What it costs.** No stage builds the release profile itself, so a fault that only link-time optimisation causes would pass.

**What it gained.** The scripts that upgrade from 0.3.0 were always skipped, and now run. So do the mixed releases, and a check that every mutant
applies. An expected failure must fail for its stated reason.

**What went wrong.** A network namespace needs its own `/sys`, or the lab reads another interface's counters. In a PID namespace, one test's probe
for bubblewrap left a child that held its pipe for ever.

**Not tried.** `cargo nextest`, since the tests' lane is not the longest, and CI must run the README's command.
