# What the release was checked with

**Problem.** Three releases printed 0.1.0, `cargo package` refused path dependencies that had no version, and the tarball's binary was linked
for the glibc of whichever machine built it.

## An old glibc

| Option | Why not, or why |
|---|---|
| Build in a RHEL 8 container | It needs a container runtime and an image. Not tried. |
| Link statically with musl | musl does not use NSS, by which a lab's accounts and host names are often found. Not tried. |
| **`cargo zigbuild` for glibc 2.28** | Chosen: it is two Python packages. `deploy/package` also checks the symbols' versions. |

The binary, with its loader and libraries pointed at conda-forge's 2.28 sysroot, ran the whole demo. RHEL 8's kernel was not tried.

xz's source notes that RHEL 9's kernel reports Landlock's sixth version but lacks its signal scope. A worker under root would have refused to
start there. It now falls back on `EINVAL` alone. That was checked by having strace inject `EINVAL`, and `EMFILE`, which still fails.

## Installing

From a fresh clone, `cargo package` built and verified all twelve crates. The program was installed from those packages and from a git URL,
both as debug builds, and each ran the demo. The Python package was installed from a git URL and through its source package and wheel, and imported.

## Upgrading under load

Three nodes and two workers of 8d14afa ran two sheets of 2,000 rows, one with keys and one without. About a quarter of the way through, the
changelog's steps were followed. Each worker had a long job running, three requests were unsent, and three jobs had finished with proofs.

| The old workers got | Succeeded or failed as meant | Interrupted | Ran twice |
|---|---|---|---|
| SIGTERM, as the changelog says | 4,008 | 0 | 0 |
| SIGKILL | 4,000 | 8 | 0 |

The new `batch` resumed both sheets with the same jobs and digests, and the old proofs verified what it fetched.

## Upgrading to 0.3.0

That check is now `testing/upgrade/check.py`. At 5d36ec6, as a debug build, it ran with two sheets of 500 rows on three nodes. Under 0.2.0 there was a
fleet, with a revocation that waited for a worker that was off, and four jobs whose shims outlived their workers.

| From | The old programs got | Succeeded | Interrupted | Ran twice |
|---|---|---|---|---|
| 0.2.0 | SIGTERM | 1,008 | 0 | 0 |
| 0.2.0 | SIGKILL | 1,008 | 0 | 0 |
| 0.1.0 | SIGTERM | 1,004 | 0 | 0 |
| 0.1.0 | SIGKILL | 1,000 | 4 | 0 |

In each run the old proofs verified what was fetched, and nobody who had been revoked ran or read anything, also once the workers had been rebuilt from
their mirrors. Nodes ran without TLS or tokens, and not under systemd.

With sheets of 1,000 rows and SIGTERM, it passed from both releases at aa52b4f, d1d377c and a881d3e, and with SIGKILL from 0.2.0 at 4fb2f22. Of
2,032 jobs from 0.2.0 and 2,016 from 0.1.0, each started once.

At 7b1d7d2, before the version changed, a fresh clone's program was installed from its crates' packages and from a git URL, as debug builds, and each ran
the demo. The Python package was installed from a git URL, and through its source package and wheel.

## The branch with pools and segments

This branch was meant to be 0.5.0, which was then released without it.

- `testing/upgrade/check.py` upgraded a loaded cluster of each of the four earlier releases to 6e4c7c49. Each run started about 2,050 jobs, each once.
  With `--kill`, 0.4.0 upgraded to 2f787cd1 in the same way.
- The run of the mutants was stopped after 17 of 522, since it took the cores that builds needed. It caught 16. The other no longer compiled, and its mended
  form has not been run. `mutate.py --check` sees only that a mutant applies, so more may have gone stale.
- F2, F3 at its full size, `--control` and 100,000 seeds were not run. The simulator's 2,000 seeds passed at 2f787cd1.
- Outside files of tests, the Rust under `crates/` and `python/src` grew from 94,190 lines in 0.4.0 to about 130,000.
- A second reader found these tests weaker than at 6c7ae164, and [most have since been mended](changed-tests-of-segments-and-pools.md#mended-after-the-merge):
  - `a_tree_with_one_mirror_is_whole_on_the_worker_too` gets more room once sealing in place has begun, since the fake disk does not count freed blocks.
  - `a-dead-former-mirror-holds-up-a-finished-run` covers no early segments.
  - The simulator takes a worker's word that a forgotten blob was stored anew, and stories with sure tasks leave no undeliverable files.
  - `blobs/limits.rs` seals no early segments, and the pipeline's example checks an earlier step than its last.

## Upgrading to 0.6.0

`testing/upgrade/check.py` assumed that every party changes at once, and could not start from a release that has a coordinator. For those it now restarts one node at a time,
then a lone worker, and then the fleet's coordinator, each while the old client runs a sheet with keys and one without. The clients come last, and finish two sheets that the old
one had begun. Four long jobs run through it all, and two of the fleet's workers stay off, one with a queue. A revocation is left while the coordinator is off.

The new program was 063ef710 in the `ci` profile, and the old ones were debug builds, on a busy machine of 8 cores. Each release was run once with SIGTERM and once with SIGKILL, with the same counts.

| From | The parties changed | Jobs started, each once | Interrupted | Results lost or changed |
|---|---|---|---|---|
| 0.5.0 | One at a time | 3,666 | 0 | 0 |
| ddc48bfc | One at a time | 3,666 | 0 | 0 |
| 0.4.0 | All at once | 2,060 | 0 | 0 |
| 0.3.0 | All at once | 2,068 | 0 | 0 |

Both runs from 0.5.0 were repeated after the last fixes, to the code of bc85b8e8, with the same counts.

A model also tried the wrong order. With one worker still on 0.5.0, a new client sent it no large input, and sent no reagent to the other worker until `--again`. 0.5.0 then refused
the upgraded home, worker and node. The new `worker check` left a stopped worker's folder usable by 0.5.0.

Not run: 0.2.0 and 0.1.0 under load, TLS, tokens, the labs' own mirrors, and the change of systemd units under running jobs.
