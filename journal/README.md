# Design journal

Why sealrun is as it is: each entry has a problem, the options that were tried, and what went wrong. Its figures are
those of the commits that it names. The [manual](../README.md#documentation) describes the present. Older entries use
older words: their parcel is now a datagram, its cargo is its data, a trunk is a peer link, a seat is a node, and a
keeper is a shim.

[bugs/](bugs) has a file for each bug: who found it, its cause, and its fix or why it is open.

## The journal and its mirrors

| Entry | What it settles |
|---|---|
| [A log without snapshots](log-without-snapshots.md) | Why the journal is its own append-only log, bounded by trimming. |
| [Compaction by carrying](compaction-by-carrying.md) | How keys, grants and unfinished jobs outlive a trim. |
| [Terms and members](terms-and-members.md) | How a restored or cloned disk is caught, while mirrors come, go and lie. |
| [A restored mirror](restored-mirrors.md) | How a mirror tells that its folder was copied, and what a start does then. |
| [Disks that go back unseen](snapshots.md) | How a snapshot is noticed, what the doubt stops, and what no fix can notice. |
| [Generations](generations.md) | Why the reagents of a fleet wait for all its workers after most nodes reboot. |
| [Pointers and copies](pointers-and-copies.md) | When a mirror counts as holding a small result, and when `lost` may be signed. |
| [Who owns a worker's settings](who-owns-the-settings.md) | When a file may replace what the journal says. |
| [A rebuilt relay](rebuilt-relay.md) | When a running worker goes on after most of its mirrors are lost. |
| [Mirror writes on a thin uplink](thin-uplinks.md) | Who makes the three copies, and what a slow line showed. |
| [A small result is sent once](results-sent-once.md) | How one parcel serves the mirrors and the client, and the commit releases it. |
| [The third copy](the-third-copy.md) | Keeping three mirrors level in a flood, and why deferring one lost on healthy nodes. |
| [Which head starts and throttles earn their place](head-starts.md) | Each way of a result, and each of the client's windows, measured alone. |
| [Two holders for a blob](blob-holders.md) | Which mirrors get a large result, when one is replaced, and which head starts earn their place. |
| [Failed rules](failed-rules.md) | Simpler rules that run a job twice, and the model that shows it. |
| [Going back to an older release](going-back.md) | How an older program is kept away from a newer folder. |
| [A mirror that missed a rotation](replaced-identities.md) | The denylist, which [one policy](one-policy.md) has replaced. |
| [One policy](one-policy.md) | Why who may read and recover is in the journal, and checked with a majority for each read. |
| [Grants that change, expire or pass to a new laptop](grants-and-clocks.md) | Which clock ends a grant, what suspends a queue, and when two numbers are one key. |
| [Small results stay in place](results-in-place.md) | Why compaction names a result again and never copies it, and how a deleted one goes. |
| [Room under a quota](room-and-quotas.md) | Why a sheet stood for good, what a restart and a runaway did to promises, and how strays go. |
| [Two holders for small results](two-holders.md) | Why a witness is only a member that lags, and when a late entry is sent again. |
| [The mirror's store](mirror-store.md) | Why all of a mirror's workers share one log. |
| [Outcomes on mirrors](outcomes-on-mirrors.md) | When a mirror may hand out an outcome. |
| [Deposits](deposits.md) | Where an outcome waits while its worker is off, and when it is left there. |
| [Leaving jobs](leaving-jobs.md) | Where a request waits while its worker is off, how the worker hears of it, and what that costs. |
| [The all-clear](all-clear.md) | When a node may say that a disk can go. |
| [Mirrors copy to each other](mirrors-copy-to-each-other.md) | How a lost copy is made again while its worker is off. |
| [Handovers](handovers.md) | How a journal passes to new mirrors, with or without its worker. |
| [Mirrors act alone](mirrors-act-alone.md) | When mirrors hand a journal over by themselves, and how long that takes. |
| [Zones and sizes](zones-and-sizes.md) | How copies are placed. |
| [Outcomes after a gap](outcomes-after-a-gap.md) | What a recovered worker may sign. |
| [Work with one node down](one-node-down.md) | Which waits for a missing node could end on a proof, and which must stay. |
| [A node's mark](marks.md) | How a node that reboots in order shows that its store is current. |
| [A stop needs fresh proof](a-stop-needs-fresh-proof.md) | When a worker's folder can be thrown away. |

## Messages and the relay

| Entry | What it settles |
|---|---|
| [Sessions and batched signatures](sessions-and-batched-signatures.md) | One key exchange for a session, and one signature for a batch. |
| [Routing between nodes](relay-routing.md) | What is gossiped, and forwarding against steering. |
| [Frozen nodes](frozen-nodes.md) | How a party leaves a frozen node without leaving a busy one. |
| [A frozen node, far away](failover-with-delay.md) | What failover costs on a long line. |
| [Usage and tokens](usage-and-tokens.md) | How each institute's traffic is counted, and how tokens rotate. |
| [Nodes watch each other](nodes-watch-each-other.md) | Quick failover without quick pings. |
| [Priority at the relay](priority-at-the-relay.md) | Which message goes next, and what a slow node may hold up. |
| [The first call](first-call.md) | How a command's first call leaves two round trips sooner. |
| [A cut between two nodes](cuts-between-nodes.md) | Why parties move, and parcels take no second hop. |
| [Versions and dialling](versions-and-dialling.md) | How an old program is told to upgrade, and how addresses and proxies are chosen. |
| [A wire that can change](a-wire-that-can-change.md) | How neighbouring releases work together without ignoring a restriction. |
| [After an outage](after-an-outage.md) | Who comes back first, how backlogs are paced, and what clients cost. |
| [Dials after an outage](dials-after-an-outage.md) | Why a party dials one node, and not all. |
| [One slow node in a flood](slow-nodes.md) | Why a slow node was worse than a dead one, and what leaves it out. |
| [The flood on one machine, again](one-machine-flood.md) | The release against the new code and NATS, with and without turns. |
| [Pacing](pacing.md) | Whether clients still need to wait for their turn after an outage. |
| [Fewer packets](fewer-packets.md) | What the nodes read and write in a flood, what each saving gained, and the storm after a node dies. |
| [The rush](rush.md) | How fast backlogs are let go, and why blobs wait on their workers. |
| [Around the trunks](around-the-trunks.md) | The links between nodes set the flood's pace. What each change gains, and what is left. |
| [Receipts first](receipts-first.md) | Why results took turns behind the requests until 0.4.0, and what each step gained. |
| [Why a journal stalled after an outage](stall-after-an-outage.md) | Nodes that waited for a core, and a witness that stood in too late. |
| [Figures of 0.2.0](figures-of-0.2.0.md) | What that release measured, on the commits named. |
| [WebSocket buffers](websocket-buffers.md) | Why sealrun does its own buffering. |
| [Large results](large-results.md) | Pieces, windows, the page cache, and small jobs beside downloads. |
| [What a mirror keeps](what-a-mirror-keeps.md) | No drops for room or age, `reclaim`, one sync for a medium blob, small inputs, and stalled lines. |
| [Medium results](medium-results.md) | Pushes, excerpts, and the trickle of results just over 96 KiB. |
| [What binds large results](what-binds-large-results.md) | Pulling through the holders' nodes, and what limits throughput and memory. |
| [Segments](segments.md) | Output that leaves early, cached inputs, partial reads, and 4 TiB. |
| [Cancelling a set of jobs](cancel-sets.md) | How no job of a set starts while it is cancelled. |
| [One reader for blobs and trees](reading.md) | Whole, partial and early reads of a result. |
| [Giving a spent key to a new job](replacements.md) | When a key may pass to a new job. |
| [Moving a key](moving-a-key.md) | Why a worker counts each time that an unused reagent leaves it. |
| [Removing a sweep's workspaces afterwards](spent-workspaces.md) | Removing a sweep's empty workspaces later, which is not in the product. |
| [What a start costs](what-a-start-costs.md) | Why slots are spread over the disk, who frees a job's folders, how small results skip the disk, and which threads outrank tasks. |
| [Pacing a sweep's commits](pacing-a-sweep.md) | How many jobs start ahead and share a commit, and how the busiest worker goes first. |
| [Where a late commit waits](where-a-late-commit-waits.md) | The causes of the flood's stalls, and what replaced the semaphore. |
| [Why threads starved beside a sweep](starved-threads.md) | How short tasks of low priority stalled journals, and the call that ends it. |
| [A fork for each call](a-fork-for-each-call.md) | How 0.6.0 called functions. |
| [A new Python for each call](a-new-python-for-each-call.md) | Why the fork went, and what a call costs. |
| [Approving a task's files](approving-a-tasks-files.md) | Who reads `covers`, and where a job waits for them. |
| [Events, and a home over HTTP](events-and-http.md) | Why events have a log of their own. |
| [Pools](pools.md) | Why a pool is a second worker. |
| [What binds a pool](what-binds-a-pool.md) | The client's window, how much a member holds ahead, and four added round trips. |
| [One definition for a sheet](one-definition-for-a-sheet.md) | Pins, votes and `covers`, which keep a rollout from mixing versions. |
| [Moving a job after a gap](moving-a-job-after-a-gap.md) | Why a member vouches for its "never started" before its pool moves a job. |
| [One proof of output](one-proof-of-output.md) | What a blob and a tree must both show before a success is signed. |
| [Placing a pool's jobs](placing-a-pools-jobs.md) | Members' other work and disks, and what they hold too far ahead. |
| [A sweep outlasts a bad machine](sweeps.md) | Setting a member aside, abandoning its jobs, and retrying a sheet's failures. |
| [Packing needs](packing-needs.md) | How small jobs pass a large one without delaying it, when no job's length is known. |
| [Priorities](priorities.md) | What a priority is part of, and whose jobs it passes. |
| [Output that leaves while its task runs](outflow.md) | What leaves while a task runs. |
| [Early segments have no copy on the worker's disk](streamed-segments.md) | Why pieces are sealed as they are sent, and what that costs. |
| [Inputs cross a line once](inputs.md) | How each input crosses a line once. |

## Clients

| Entry | What it settles |
|---|---|
| [The outbox](client-outbox.md) | A durable list of jobs that processes share and that opens quickly. |
| [Copies of a home](copies-of-a-home.md) | Files that only one machine writes, and how they are merged. |
| [Large bodies in a home](large-bodies-in-a-home.md) | What is read on demand, and what is dropped. |
| [Finding out what was lost](client-loss-detection.md) | Retries that do not add to a slow worker's load. |
| [Questions and collecting](questions-and-collecting.md) | Questions that send nothing, reports of collected results, and a false `NoSuchJob`. |
| [A small, quick program](small-and-quick.md) | Where a short command's time and an idle worker's memory go. |
| [A far relay](a-far-relay.md) | What one user waits for at 100 ms, and what keeps a long line full. |
| [Saved cards](saved-cards.md) | Signing without a fresh card, and why that was given up. |
| [Collected means saved](collected-means-saved.md) | Which copies let a worker drop a keyed result. |
| [Sample sheets](sample-sheets.md) | What identifies a row that has no key. |
| [A pipeline from a sheet](a-pipeline-from-a-sheet.md) | How a sheet that names only samples feeds three steps. |
| [Results as inputs](results-as-inputs.md) | How a job waits for another, who may read for it, and what that saves. |
| [Steps that outlast a night](steps-that-outlast-a-night.md) | Reading a source from its mirrors, naming a left job, and fitting 10,000 sources in one request. |
| [Windows and macOS](windows-and-macos.md) | Names, locks and durability on other systems, and what can be checked without them. |
| [Inputs and links](inputs-and-links.md) | Links, metadata, uploads that expire, and sheets made for other programs. |
| [Which job a key names](which-job-a-key-names.md) | Why a home asks afresh, and what it says while the worker is off. |

## Keys, starts and output

| Entry | What it settles |
|---|---|
| [Registers that merge forwards](registers.md) | How rosters, successions and tokens outlive absent nodes and new disks. |
| [One run in a fleet](claims.md) | How workers claim a reagent's key on the mirrors, and what that costs. |
| [The coordinator](coordinator.md) | Why a lab's own machine gives out a fleet's keys, in place of those claims. |
| [Three coordinators](three-coordinators.md) | How a lab goes on when one host dies, and why a reboot needs all three. |
| [The roster's log](roster-log.md) | Why the coordinator orders a fleet's changes. |
| [A fleet](fleet.md) | How one laptop manages many workers through a relay that is not trusted. |
| [Colleagues, history and pauses](colleagues-and-history.md) | Who else may read a job, how jobs are listed, and what a resume ends. |
| [Shared keys](shared-keys.md) | Which keys are one key, and where an uncollected result waits. |
| [Start permits](start-permits.md) | Starts that only a commit allows, keys spent for nothing, and who may download. |
| [Storing output](packing.md) | Sealing a result without losing it, or needing its size twice. |
| [Room for a worker's own copy](room-for-a-workers-own-copy.md) | Why a result's copy is written only under an allowance. |
| [One account of space](account-of-space.md) | Why room is promised before it is used. |
| [One gate before every start](one-gate.md) | What is checked again when a job has waited. |
| [One typed gate](one-typed-gate.md) | Why one function gives the reason for every wait. |
| [The local word](local-word.md) | How a worker's own grants meet a fleet's roster. |
| [Keys that differ only in zeros](lookalike-keys.md) | Why `7` is refused after `007`, and never taken for it. |

## Running tasks

| Entry | What it settles |
|---|---|
| [Keepers and the sandbox](keepers-and-the-sandbox.md) | Ending every descendant, and hiding the worker's folder, without root. |
| [Outliving the worker](outliving-the-worker.md) | How a job survives a crash or an upgrade of its worker's process. |
| [What an outcome vouches for](vouching-for-output.md) | Folders that are restored or copied under a running job, and background writers. |
| [Safe defaults](safe-defaults.md) | Which of the manual's warnings became changes, and why the others did not. |
| [Sweeps without turns](sweeps-without-turns.md) | A lower priority in place of turns, fewer recalls, warm shims, and no rest after a power cut. |
| [Containers in the sandbox](containers-in-the-sandbox.md) | Letting Apptainer and bubblewrap run, and tasks use their groups. |
| [A workspace for each job](a-workspace-for-each-job.md) | A path of its own for each job, and the wait for what a task leaves. |
| [Committing starts ahead](starting-ahead.md) | Keeping slots busy between commits, and what a crash then costs. |
| [Draining the flood](the-flood.md) | What was tried for the headline number, and why its goal is met on only one machine. |
| [Taking turns](taking-turns.md) | How sweeps shared one machine, before [a lower priority](sweeps-without-turns.md) replaced turns. |
| [What a spawn costs](spawn-cost.md) | Where a short job's processor time goes. |
| [Success needs proof](proof-of-success.md) | What a job must show before it succeeds. |
| [Verdicts by rule](verdicts-by-rule.md) | Why a verdict reads only exit statuses, names and settings. |
| [The run folder](the-run-folder.md) | Why jobs run outside the worker's folder, and the one check that is left. |
| [Starts without a semaphore](starts-without-a-semaphore.md) | A throttle in place of turns, which was not kept. |

## The shape of the code

| Entry | What it settles |
|---|---|
| [One estimator, one backoff, one window](one-of-each.md) | Which timing, quorum and session code is shared, and what stays apart. |
| [Special mechanisms](special-mechanisms.md) | What each hand-made mechanism gains by itself, and which were deleted. |
| [The router's parts](parts-of-the-router.md) | Which part of a relay node owns which state. |
| [What the three logs share](shared-storage-code.md) | Which storage code is written once, and why the layouts stay apart. |
| [A quicker CI](quicker-ci.md) | Where CI's time went, and what runs side by side. |

## Rules that testers' bugs led to

| Entry | What it settles |
|---|---|
| [Holes only after a quorum](holes-after-a-quorum.md) | When a result's files may give their blocks back. |
| [Two copies of a job](two-copies-of-a-job.md) | Which folder a moved or copied worker delivers. |
| [Dropped writes](dropped-writes.md) | How a job learns that its disk lost a write. |
| [One test of enough copies](enough-copies.md) | What the all-clear, a drain and a retirement count. |
| [Names for contents](names-for-contents.md) | Why a copying tool cannot take a request out of a home. |
| [What a user was given](what-a-user-was-given.md) | When work without a key may be repeated. |
| [Who has every key](who-has-every-key.md) | When a coordinator may give keys out. |
| [People and their keys](people-and-their-keys.md) | What a revocation names, and what stays with a person. |
| [Worker time](worker-time.md) | How deadlines pass under pauses and wrong boots. |
| [The known bugs](known-bugs.md) | What became of each. |
| [Contradictions](contradictions.md) | Where the documents disagreed. |
| [The check before sending](the-check-before-sending.md) | Why a saved request is judged again. |
| [Stalls in the flood](stalls-in-the-flood.md) | What a commit waits for. |
| [Items left in a handover](items-left-in-a-handover.md) | When a sealed set takes an item. |
| [A steady CI](steady-ci.md) | The tests that failed now and then. |
| [The parked work](parked-work.md) | Pools, segments and speed work that are not in the tree. |
| [What format 6's fixes cost](what-format-6-cost.md) | Speed, disk and waiting. |

## The last known second runs, losses and wrong answers

| Entry | What it settles |
|---|---|
| [Workers remember rows](workers-remember-rows.md) | Why no harm to a home can repeat a sheet's row. |
| [Cancels by key](cancels-by-key.md) | Why the worker, and not the home, says which job a cancel of a key stops. |
| [Naming a row's job](naming-a-rows-job.md) | Why a step with other sources is a conflict, and no new row. |
| [Asking other workers](asking-other-workers.md) | How a home learns that a reagent's key is spent outside a fleet. |
| [Agreed tasks](agreed-tasks.md) | What a fleet does while its workers differ on `require_key`. |
| [Slots' cgroups](slot-cgroups.md) | How a kill for memory is traced to a job, and why that takes a third unit. |
| [The limits](the-limits.md) | What was tried against each case that no safe default removes. |
| [Going on after a gap](going-on-after-a-gap.md) | Not taken: starting work unasked after most mirrors are lost. |
| [Reagents with one mirror](reagents-with-one-mirror.md) | Not taken: refusing them. |
| [A tracer for each slot](a-tracer-for-each-slot.md) | Not taken: learning how every helper of a task ends. |
| [Hiding running jobs](hiding-running-jobs.md) | Not taken: keeping restores out of their folders. |
| [Keyed jobs ahead](keyed-jobs-ahead.md) | Not taken: committing no keyed start ahead. |

## What the checks found

| Entry | What it covers |
|---|---|
| Reviews of the last fixes: [1](review-of-the-twenty-fixes-1.md), [2](review-of-the-twenty-fixes-2.md), [3](review-of-the-twenty-fixes-3.md), [4](review-of-the-twenty-fixes-4.md), [5](review-of-the-twenty-fixes-5.md) | What models that wrote none of them found, and their verdicts on changed tests. |
| [The simulator](simulator-findings.md) | Faults in elections, changes of members, repairs and the outbox. |
| [The simulator's reach](simulator-reach.md) | How it came to run links, the outbox, sheets and real files, what that found, and what it leaves out. |
| [The model of handovers](handover-model.md) | How their rules were checked. |
| [Checks of handovers](handover-checks.md) | What the simulator, the lab and the outside check found. |
| [The coordinator's model](coordinator-model.md) | How the coordinator was checked, and the second runs that this found. |
| [The lab](lab-findings.md) | Faults under overload and loss, on real processes. |
| [Measuring scale](scale.md) | Ten times the customer and its first collapse, shards, the perfect broker, and capacity. |
| [The outside check](outside-check.md) | A checker written from the manual alone, and the missing receipts. |
| [Runs of the fault tests](test-runs.md) | The lab, the simulator, the outside check and the fuzzers at full size, with the limits that they missed. |
| [Faults that have hurt similar systems](field-faults.md) | The tests that cover each. |
| [The promises of 0.6.0](the-promises-of-0.6.0.md) | Every feature at once, under overlapping faults and power cuts. |
| [CI on eight cores](ci-on-eight-cores.md) | What each stage costs, and which two need a large machine. |
| [The release](release-checks.md) | How the packages and the upgrade were checked. |
| [The review of the redesign](review-of-the-redesign.md) | Whether tests were loosened, and whether the architecture page can be followed. |
| [The tests that changed after 0.4.0](review-of-changed-tests.md) | Which are weaker and why, which were mended, and which nobody has checked. |
| [The tests that segments and pools changed](changed-tests-of-segments-and-pools.md) | What a second reader found weaker, and what was mended. |
| [The promises in storms](promises-in-storms.md) | The outside check of pools, early output, cached inputs, replacements and sets of cancels. |
| [The review of fleets](fleet-review.md) | What a second reading found in fleets, readers and defaults. |
| [Bringing back the parked work](bringing-back-parked-work.md) | How pools, trees and sets were merged with two rounds of fixes, and what showed each skipped rule. |
| [The review of trees and spools](review-of-trees-and-spools.md) | What a second reader found in the merged paths for results and inputs. |
| [A second reading of pools](second-reading-of-pools.md) | What a second reader found in pools, pins and three hosts. |
| [The review of functions, the service and sweeps](review-of-functions-and-sweeps.md) | What a second reader found in Python functions, events, retries and abandoning, and what held. |
| [The review of work with one node down](review-of-one-node-down.md) | Three second runs, a late start and a refuted limit, what held, and which tests were eased. |
| [The security review](security-review.md) | What reading the code against the threat model fixed, and left. |
| [The review of access, and of changed tests](access-review.md) | Every way of reading after a revocation or a deletion, two gaps that were closed, and which tests had been eased. |
| [Walks](walks.md) | What random commands found, and how far they fell short. |
| [The first fixes after 0.6.0](first-fixes-after-0.6.0.md) | What was fixed, what that broke, and what nobody has checked. |
| [Tests changed after 0.6.0](changed-tests-after-0.6.0.md), [leads](leads-after-0.6.0.md) | What second readers said, and what to try next. |

## Measured comparisons

| Entry | What it covers |
|---|---|
| [Where the time goes](where-the-time-goes.md) | The flood at full size, by phase and by machine, beside its limit. |
| [The first working version](first-working.md) | The baseline, the later version against it, and what mirrors cost. |
| [Smaller measurements](smaller-measurements.md) | The journal, a mirror, a node, slow lines, Python and large sheets, each by itself. |
| [Ablations](ablations.md) | The flood without starts committed ahead, batched signatures or taking turns. |
| [The flood's roofline](flood-roofline.md) | What separate machines allow for the realistic flood, and where its time went. |
| [What binds the flood](what-binds-the-flood.md) | Where the rest of its time goes, and what was tried against that. |
| [Datagrams between a client and a worker](client-datagrams.md) | What each job costs there, the client's share of the storm after a node dies, and each of its throttles. |
| [The flood on NATS](flood-on-nats.md) | The fairest form of the same flood on NATS JetStream. |
| [What the fixes of 0.4.0 cost](what-the-fixes-cost.md) | The flood and a single job, before and after. |
| [The flood without turns](the-flood-without-turns.md) | The main number of 8a322e48 on separate machines, and what binds it. |
| [What workers and clients ask of the relay](starts-take-turns.md) | A model of the flood, the messages that it saved, and why turns for starts lost. |
| [What a waiting client costs](what-a-waiting-client-costs.md) | Polling a home cheaply, and costs that grew as the square. |
| [Sharing turns at the outbox](sharing-turns-at-the-outbox.md) | What a client and each command cost, and small jobs beside downloads. |
| [What a flood costs a node](what-a-flood-costs-a-node.md) | Clients follow their workers, and a busy node sends fewer packets. |
| [The flood on the merged code](the-flood-on-the-merged-code.md) | The nodes bind it. A narrower window, and why logins are not resumed. |
| [The flood of 0.6.0](the-flood-of-0.6.0.md) | The release beside NATS on separate machines, and with a node killed. |
| [0.6.0 on one machine](figures-of-0.6.0-on-one-machine.md) | The release in turn with 0.5.0. |
| [Figures from before 0.6.0](figures-before-0.6.0.md) | What the manual gave for earlier commits, and for pools and large results. |
| [Coded copies, on paper](coded-copies.md) | On three nodes they would save disks, and no time. |
