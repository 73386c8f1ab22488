# A released host's pool stays fenced

**How it shows.** A pool's host is cloned, and the clone is stopped. The host runs on, or is released, but its pool never answers again.

**Cause.** A pool has a journal of its own, which is fenced by itself. `worker release` knew only of the host's.

**Fix.** It releases the host's pools too.

**Tests.** `releasing_the_host_releases_its_pool`, in `pool/members-come-and-go`.
