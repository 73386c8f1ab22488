# Packing needs

Two GPU tasks took the same card, since `SEALRUN_SLOT` is numbered for each task. Counting cores, memory and GPUs mends that, and raises a new
question: what may start while a large job waits? Backfilling by time limits is not open to us, since most tasks have none.

## Options

`bench/packing.py` is a model, and runs none of the product. It has 32 cores, 2 GPUs and heavy-tailed lengths of up to 48 hours. Each user has one size
of job, and always has one queued. These are the cores in use over 2,000 hours, as the mean of three seeds.

| While a job does not fit | Order | 1 and 16 cores | 1 core, and 8 with a GPU | 1, 4 and 24 cores, and 8 with a GPU |
|---|---|---|---|---|
| Keep nothing for it | either | 100%, but one user never starts | the same | the same |
| Stop the queue | in turn | 64% | 57% | 72% |
| Keep all that it needs | in turn | 64% | 76% | 72% |
| Keep what may lack | in turn | 64% | 100% | 73% |
| Any of those three | by share | 100% | 100% | 70% |

**Keep what may lack.** A waiting job cannot start until certain others have ended, and those give back more than the resource that it lacks. A job that
waits for a GPU will get the cores of whichever job frees that GPU. So the worker finds the least that must come back, and keeps only the rest. A later
job then cannot delay the first, even if it never ends, which a test checks on 5,000 random machines.

**By share.** The first version gave resources in turn, and the model showed what that costs: one small job started for each large one, and a third of the
machine idled. Now the user's task that holds the least goes first, measured by the resource of which it has most. That gained more than any rule for
keeping room, and costs 3 points in the mixed case. The model does not separate the three rules under this order. The last stays, because a task that
holds nothing and waits for a GPU would otherwise idle its cores for as long as that takes.

Shares count for each user's task, and not for each user. Otherwise a user's own small jobs could keep their large one behind other users for good.

One rule was dropped on paper: let later jobs use whatever the large one does not need of the whole machine. It never starves. But a job of 16 cores behind
32 small ones then waits for the longest of all 32, where keeping room waits for the quickest 16.

## Pools

The pool applies the same rule to a ledger of each member. Room on every member would drain the pool for one job, and room on one may mean waiting behind
a job of days. So a job has room kept on one member, on two after a minute, and on one more each time its wait doubles. It takes whichever member
fits first. That schedule is a judgment, and was not measured.

## Restarts and cost

A job's share is in its start record. Working it out again from the settings would go wrong after an edit, and the order of the GPUs alone is enough for that.

A job without `needs` never joins the waitlist, and its records gain no byte for them. A job with `needs` is never started ahead of its slot.

One worker ran 5,000 jobs of `true` under `perf record -e cpu-clock:u`, three times each in turn, on a crowded machine and without link-time optimization.
The scheduler and the gate took 2.4% of its user time in each run before needs and priorities, and 2.6%, 2.6% and 2.8% with them. That is about 1 µs more for each job.
Its whole user time varied too much to compare: 323 to 535 µs for each job before, and 363 to 581 µs after.

## Not built

No cgroup holds a job to its needs.
