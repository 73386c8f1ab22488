# A saved large result is served by nobody while its worker is off

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** Every mirror was up and had what it should, but `fetch` timed out. The worker had stopped while only
former members had the result, or before the holders heard of a compaction, or the user was one of 3,600. A holder that
was rolled back beside an idle worker was tried too, and was mended within 20 s.

**Cause.** A former member serves only its worker. A holder refuses a blob whose list of readers is older than its log.
The policy has room for about 3,000 readers, and drops those whose addresses sort last.

**Fixed, for compaction.** A trim waits until the holders have the new lists. It gives up after 60 s only if the journal is
short of space. So while no mirror answers about blobs, expired jobs stay past their retention. The test is
`testing/regressions/results/result-waits-for-a-worker-that-stopped-as-it-compacted.py`.

**Fixed, for former members.** The policy names them, so the members show it to them, and they check each download as a
member does. Their own logs no longer grow, so a member's word also says whether its log has deleted the blob. The tests are
`testing/regressions/results/result-on-former-members-waits-for-its-worker.py`, and
`former_members_serve_a_result_until_it_is_deleted` in the simulator.

**Fixed, for readers beyond the policy's room.** Over 8 KiB of readers go into pages, which are slips of their own, and the policy names their hashes.
A reader's address chooses the page, so a grant rewrites one page, where every manifest used to repeat up to 88 KiB twice. The policy also names each
page's entry. So a restart rewrites none, and a trim waits for a policy that has filed its pages again. The tests are
`readers_in_pages_outlast_a_trim_and_obey_a_revocation` and `testing/regressions/results/user-beyond-the-policys-room-waits-for-the-worker.py`.
