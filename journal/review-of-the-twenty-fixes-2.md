# Second review of the fixes after 0.5.0: keys, other workers, and false successes

A model did this review, and wrote none of the code under review. It read the fixes, and then tried them on the real programs, on one busy machine.
It covers [a fleet's keys](agreed-tasks.md), [the question to other workers](asking-other-workers.md), a client's clock,
[dropped writes](dropped-writes.md) and [the slots' cgroups](slot-cgroups.md).

## What was wrong

| Find | Outcome |
|---|---|
| [A reagent on fuse-overlayfs succeeded with zeros.](bugs/a-reagent-on-fuse-succeeded-with-zeros.md) | Mended. |
| [A worker whose reagent task was taken out was not asked](bugs/a-worker-whose-task-was-taken-out-was-not-asked.md), and its key ran again. | Mended. |
| [A key with many zeros ran again after its task gained `require_key`.](bugs/a-key-with-many-zeros-ran-again-after-its-task-gained-require-key.md) Its author had reported this. | Mended. |
| A home that knows both workers does not ask one that has gained its first reagent task since they last spoke, even if it is on. The key runs twice. | Open, as `client/a-home-that-missed-a-workers-first-reagent-sends-its-key-to-another.py`. A fix must ask every worker, and decide what the silence of one without reagents means. |
| A request that is pending for an absent worker still runs if that returns within the 30 s for which the relay keeps it, although a second home has run the key elsewhere. With 40 s it was withheld. A frozen worker ran one after 15 s. | A limit, which the spec now spells out. |
| A many-zero key that a worker of 0.5.0 has spent runs again on another, without its zeros, until the first is upgraded. | A limit, which the spec now names. |

## What sound work now meets

- Outside a fleet, an upgraded client sends no reagent while another of its workers with reagents runs 0.5.0, even if that is on. Nor does it while
  an upgraded one is off, if only the earlier client has seen that. Each refusal takes 6 s, and names the ways on.
- One of those is `--again`. For a sheet, that also repeats the rows without keys that have already run.
- Without namespaces, a stranger's failed write interrupts the next short job with files, even one that starts later. The four after it succeeded. Under 0.5.0 all five did.
- A true key that ends in `-null`, such as `p21-null`, is refused as a missing value. By the code, `FCNA` and `r-NA-1` still pass.

## What held

- **A fleet's upgrade.** Six instruments and a host went from 0.5.0 one at a time on three nodes, with two instruments off, and with the host first and last.
  Reagents and other keyed jobs succeeded on each running worker after each step, and with a node down. Keyed jobs of other tasks ran on a worker that was
  upgraded while the host was off. A worker that had left its fleet under 0.5.0 did not pause.
- **Six power cuts of the coordinator's host** under load, with a worker off, began no census and repeated no key.
- **A worker that is off for good** kept its key, and let new ones go, after each node's reboot, with a node down, with a node emptied, and 200 days later.
  So did one that was rebuilt, and one whose 300 keys were from 0.5.0. A retired worker held up nothing. Left jobs, slow uploads, steps and a fleet beside a worker of one's own repeated no key.
- **Nodes of 0.5.0** cannot speak for an absent worker, so the client refuses. They can once they are upgraded.
- **A client's clock** that stepped by 4 minutes, an hour or 3 days, or an hour back, ran no expired reagent and lost no fresh one. A step of an hour was also tried with nodes of 0.5.0.
- **Folders of 0.5.0** on tmpfs, XFS, Btrfs, two overlays and fuse-overlayfs started and ran sound jobs as root, under another account, without namespaces and without the sandbox.

The cgroup code and the units were only read, and no fault was found. An owner's `DeviceAllow` or `IPAddressDeny` in the worker's unit silently stops
applying to jobs, so that upgrade step matters.

## What a job with files costs

These are the medians, in ms, of nine `sealrun run` commands whose job writes one small file, in three alternating rounds. The new program is a development build,
and the machine's load was over 100, so only the last row shows a difference. The neighbour wrote up to 100 MB a second to the same disk.

| Disk | Sandbox | 0.5.0 | Now |
|---|---|---|---|
| Idle | Namespaces | 103, 80, 103 | 90, 109, 71 |
| Idle | Landlock alone | 82, 81, 85 | 88, 92, 101 |
| With a neighbour | Namespaces | 65, 65, 60 | 64, 64, 63 |
| With a neighbour | Landlock alone | 69, 69, 71 | 113, 116, 118 |

## The tests that the fixes changed

| Test | Change | Verdict |
|---|---|---|
| Three scripts in which a worker leaves its fleet | They resume it. | As strict. The pause has a script of its own. |
| `a-key-runs-again-on-a-worker-that-has-left-its-fleet` | It also demands the reason for the wait, and that the next key runs. | Stricter. |
| `a-key-runs-again-after-a-start-has-added-require-key` | The first run comes before the second worker joins. | Stricter, since it also demands the final refusal. |
| `earlier-key-runs-again-after-its-task-is-renamed` | Likewise, and a third user sends the key. | Stricter, since it now reaches the fleet. |
| A command test and a scene in which a task gains `require_key` | Every worker gains it. | As strict. No assertion changed. |
| `key-runs-twice-after-the-coordinator-changes` | The absent worker is given up. | As strict about the key. It no longer shows that reagents go on unaided, which the census ends on purpose. |
| That lookalikes share a stem | Exponents are exempt. | As strict for every earlier lookalike. The new ones have their own test. |
| `a-key-runs-on-two-workers-that-share-no-fleet` | The second home knows one worker. | Sound. The former case is now a passing script. |
| `home-keeps-every-small-result-for-good` | The node's clock moves too. | As strict. |
| `runs_or_waits` in `lies.py` | It waits for the worker's card first. | As strict about the worker. It no longer covers a client whose mirrors' clocks are behind. |
| The second home's sheet, and the story of a client's clock | One taken row, and more sets of clocks. | Stricter. |
| The home's format in `questions.rs`, and new fields in fixtures | They follow the format. | As strict. |
| `ssh-agent-fails-its-job-under-the-unit-with-landlock-alone` | It takes its mounts from the unit, and checks privacy. | Stricter. |
| `a-crash-while-output-is-hashed-interrupts-a-finished-run` | It has one more case. | Stricter. |
| The test of `has_holes` | It went with the function. | Sound. Scripts cover the question that replaced it. |
| The simulator's fourth kind of luck | It has a third ending. | As strict, though the other two are drawn a third less often. |
