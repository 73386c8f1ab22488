# Reads of the roster used up a full coordinator's reserve

- **Found by.** A model that tested fleets.
- **How it showed.** After some thousand reads on a full disk, not even a deletion could commit.
- **Cause.** Each answer to a worker takes an entry, and nothing looked at the room.
- **Fix.** Once half of the reserve is gone, other workers get "not now", with that reason.
- **Tests.** `fleet/roster-reads-use-up-a-full-coordinators-reserve.py`.
- **Cost.** Their leases are not renewed until there is room.
