# Changes of key use up a roster's room for revocations

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** In a full roster, 130 members each changed their key 14 times. `fleet revoke` then failed, and blamed
the mirrors.

**Cause.** Each change adds an address to the roster, and the administrator's next write takes them all in, beyond the
192 KiB that a mirror accepts.

**Fix.** A roster that would be too large leaves out the newest keys of the present members who have the most. Readers
find those in the registers. Administrators and those who have been revoked keep all of theirs, since workers end grants
by them.

**Tests.** `changes_of_key_leave_a_full_roster_room_for_a_revocation`, and
`testing/regressions/fleet/rotations-use-up-the-room-for-revocations.py`.
