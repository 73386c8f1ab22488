# A fleet's wait for an idle worker, and the story that mostly hid it

**Found by** the simulator in CI, at seed 1915 of f3c46cb3: "a fleet's workers get no further". No release had it.

**How it showed.** One of three nodes got a new disk, and another rebooted before that one had a vote. That began a
[generation](../generations.md). A worker then waited for good for the mark of another, which was on but idle.

**Causes.** There were two.

- In the product, the idle worker had no reason to ask the mirrors, so it never heard of the generation. 5f3074ce makes each
  worker ask every 30 s. It also shifts the seeds, so that seed 1915 no longer shows either result.
- The story of claims looked for pauses once after a storm, and ended all that it saw. That hid the product's bug unless
  the wait began just after the look. It also failed a right worker whose wait for a withheld ticket began that late. With a
  reboot of most nodes forced into each storm, 9 of 400 seeds failed in this way after 5f3074ce.

**Fix of the story.** Its owner ends a wait that names only the withheld ticket, whenever it appears after a reboot. Every
other wait for marks must now end by itself, and no pause may remain after a calm. With the forced reboots, 600 of 600 seeds pass.

**Test.** `a_quick_reboot_of_most_nodes_needs_nobody_if_every_worker_is_on`, which the mutant
`idle-worker-never-asks-for-the-generation` fails.
