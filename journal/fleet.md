# A fleet: the security design

**Problem.** Enrolling 40 people on 12 workers took 480 invitations, and removing one took a shell on every machine and failed on one
that was off. One laptop should do both, through a relay that is not trusted, while that laptop is mostly shut.

## Parts

| Part | What it is |
|---|---|
| Roster | A map from random IDs to facts: a person, a worker, a group's member, a grant, a revoked name, an order. |
| Administrators | Addresses. Each has an appointment that an earlier one signed. A removed address never comes back. |
| Sealed roster | The administrators in clear, then the roster under a fresh key, which is wrapped for each person and worker in it. One administrator signs all of it, with the digests of the copies that it replaces. |
| Succession | "This address is succeeded by that one", signed by both. |
| Invitation, ticket | The seed of a throwaway identity that the roster names, the fleet's address, the administrators as they then were, the key that unwraps the roster, and the relay's settings. |
| Register | One value on a mirror, stored as a one-entry log under the address of a key. A fleet's holds its sealed roster. Any other holds that key's succession. |

A worker turns the roster into ordinary grants, with the code that `worker allow` and `worker revoke` use. Admission never looks at a
roster. Tasks stay in `worker.toml`: a roster can only name them.

## Rules

1. **Merging only moves forward.** Two rosters merge fact by fact: a removed fact stays removed, an ended person stays ended, and the longer
   chain of successions wins. So an old roster changes nothing, and nothing depends on order or clocks. A worker journals each changed fact, so
   recovery and a rolled-back disk bring back what it knew.
2. **A reader takes a roster only from an administrator** that it knows, or that a chain of appointments leads to from one. It skips every
   administrator that it knows to be removed. It reads a majority of the relay's mirrors, and judges the most common copy first. A copy whose signer another removes needs a majority.
3. **A mirror replaces a roster only** by rule 2, and only if the new one names the digest of the one that it has (compare and swap). An
   edit is done once a majority has it. Two concurrent edits meet on some mirror, where the second must merge the first and try again.
4. **A revocation names the person**, and ends every entry and administrator of that name in whatever it is merged with. So it beats a
   concurrent `invite --replace` or `admin`. Only an invitation that has seen it lifts it.
5. **An invitation is used by a succession** from its throwaway identity to the user's. A mirror keeps the first succession of an address,
   notes the time and never replaces it. A reader takes one that a majority holds, and that one of them got before the invitation expired. A worker
   journals it and asks no more. Each administrator's command copies it into the roster. Tickets and `rotate-key` work the same way. None leads to a ticket's address or a live party's key.
6. **A worker refuses to move a fleet's user to a key that the roster does not show,** or a leaver could slip out of a revocation.
7. **Pause, resume and cancel are facts** that name one worker. It obeys one when it first journals it, so none can be replayed, and they wait for a
   worker that is off. A resume names a pause, and a cancel a job, which may arrive later.
8. **A worker reads the roster before it starts a job,** after each start and reconnection. It reads again when a member tells it of
   facts that it lacks, and every 5 minutes. It confirms, in an ordinary session, only what it has committed.
9. **The worker's own administrator has the last word.** A local `revoke` or `allow` holds until a new invitation, though a revocation still ends it. A person whose address has
   a local grant keeps that name, and so its results and keys. A local name is never handed to another person: the newcomer gets a suffix.
10. **The owner is the administrator who enrolled the worker.** If the roster ends the owner, the worker seals its backup to another administrator.

## Who can do what

| Party | Can | Cannot |
|---|---|---|
| The relay and its mirrors | Withhold a roster, which `revoke` and `status` then show. See the administrators' addresses, successions, sizes and times. | Forge, read or roll back a roster. Forge a succession or a confirmation. |
| A member or a worker | Read the roster. | Change it, or the copy on a mirror. See a worker's status. |
| A revoked person | Keep the rosters that they read. | Read later ones, or come back under another key. |
| Whoever has an unused invitation | Become that person, once. | Use it for two identities, or late. |
| Whoever has a used invitation | Read the roster while that person is in it. An administrator's reads it for good. | Run or change anything. |
| A removed administrator | Read later rosters. Open a backup that was sealed to them. | Change one. |

## What is not protected

- **An administrator's stolen key** rules the fleet until another administrator revokes it, and the thief may revoke first. As an owner, it opens the backups of
  the workers that it enrolled. Revoking it does not undo what the thief added, which `fleet people` shows. Each worker's own administrator can still leave the fleet.
- **A dishonest relay together with a second fault.** The node that a reader is connected to can speak for every mirror. With an invitation's holder, it can show another identity, or a late one, to workers that
  have seen none; an administrator's roster then overrules the first. With a removed administrator, it can feed that one's roster to workers that have not confirmed the removal.
- **A mirror that starts empty** takes the roster of any administrator, past or present. [The review](fleet-review.md) has the other limits.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Concurrent edits | Merge, with compare and swap on each mirror | A higher version wins: one of two edits is lost. Paxos: ballots and recovery for an order that nothing needs. |
| One identity for an invitation | A write-once register | The invitation is the identity: whoever finds the old mail becomes the user. Each worker takes the first comer: two people can share one invitation. |
| Who may read | A key wrapped for each reader, 62 bytes each | One shared key: a leaver reads on. Sealing to public keys: 1,120 bytes each. |
| Commands from afar | Facts in the roster | Messages in a session: those can be replayed after a restart, and do not wait. |

## Measured

`bench/fleet.py` on a debug build, on loopback, on 32 cores with a load average of 30 to 50. Three nodes ask for a token. There are 150 people and 60 workers, of which 6 are off. One run.

| Command | Runs | Median | Longest |
|---|---|---|---|
| `fleet enrol` | 60 | 0.05 s | 0.46 s |
| `worker init --fleet` | 60 | 0.06 s | 1.22 s |
| `fleet invite` | 150 | 0.06 s | 0.33 s |
| `join`, until 54 workers have the grant | 150 | 0.35 s | 0.94 s |
| `fleet revoke`, until 54 have confirmed | 10 | 0.23 s | 0.24 s |
| `fleet status` | 10 | 0.09 s | 0.12 s |

The largest journal was then 148 KB, since a worker journals each changed fact and not each roster.

An idle worker in a fleet sends one query every 5 minutes, and gets an answer from each mirror. Two clusters of three nodes and five workers ran side by side for 10 minutes. For each worker, the
nodes delivered 0.838 datagrams a second outside a fleet and 0.850 in one, counting those to the mirrors.

## Wrong guesses

- A confirmation was first remembered by the roster's version. An administrator chooses that number, so it is now the digest of the facts.
- A person's local name was first chosen when they joined. With no grant yet to hold it, a local user could get that name, and later leave their results to the other.
- A test on real processes passed without rule 8's wait, because on loopback the roster comes before the first commit. A story with a slow relay fails without it.
