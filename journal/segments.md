# Segments

**This is a design. None of it is in the product.** It comes from reading the code at cc7fdb88. Nothing was compiled or
run, so each figure is worked out, unless it is called measured.

## The problem

A large result or input is one archive, with its listing first, under one random key. So nothing leaves before the task
exits, and a shared reference is sent again for each job, also up the lab's line. The chunks' hashes must fit in one
message, which stops at 20 GiB. The goals are 4 TiB and a million files in 512 MiB of memory, 1.25 bytes on a line for each
new byte, one small file for under 1 MB more, and a folder that arrives within 3 s and a tenth of its time on the line.

## The design in five decisions

1. **A chunk belongs to one file, and its key comes from its hash.** No restart, clone or racing writer can reuse a key.
2. **A segment is an ordinary blob of encrypted chunks.** Pieces, pulls, holders, surveys and handovers do not change.
3. **The signed payload lists every segment.** Pins follow from the journal, and no count of references is stored.
4. **The job's folder is untouched until its outcome is committed.** That ends the undoing of holes.
5. **Every input goes through the user's tray**, as left inputs do. That ends the worker's pulls from clients.

## Formats

`H` is BLAKE3, `K(key, label, bytes)` is its keyed form, and `L` is the protocol's labelled hash.

| Part | Definition |
|---|---|
| secret | For a result, `K(the worker's derived secret, "result", job ID)`. For inputs, `K(the user's derived secret, "inputs", worker)`. It never leaves its maker. |
| chunk | The 4 MiB of a file or stream from a multiple of 4 MiB. The last may be short. |
| encrypted chunk | AES-256-CTR from a zero counter, under `K(secret, "chunk", H(chunk))`. It keeps its length. |
| segment | Encrypted chunks end to end, up to 2 GiB. |
| seed | The first 16 bytes of `K(secret, "seed", each chunk's hash, offset and length)`. |
| wrap | `K(secret, "wrap", "")`. |
| the segment's key | `L("sealrun/1/segment", wrap, signer, seed)`. The signer is the request's user, or the outcome's worker. |
| its ID and pieces | As for any blob: `id_of(key)`, and AES-256-GCM over each 128 KiB with its number as the nonce. |

The outer layer lets a party reject a bad piece without being able to read it. The inner one keeps the secret, and the
signed hash authenticates it. Sealing takes two reads: the first finds the hashes, and so the seed. The second reads each
chunk into a buffer, hashes **that buffer**, and encrypts it only if it matches. Otherwise the segment is abandoned.

**The manifest** is rows in the order of paths, after the two streams. An entry has the fields and checks of an archive's
version 2, and is followed by a row of 74 bytes for each chunk: hash (32), key (32), segment's index (2), offset (4) and
length (4). Rows fill *pages* of up to 256 KiB, and a file's rows are split only if they exceed a page. The *index* has
each page's first path, first chunk number and own row. Pages and the index are chunks too, which start on a piece's
boundary in a last segment. A manifest of up to 16 KiB is inline instead, so one input file makes one blob.

**The outcome or request signs** `Payload::Tree`: the wrap, each segment's seed and length, the manifest or its index's
row, the totals, and `content`. That is a hash of the entries and chunk hashes without keys or places, so equal folders
have equal contents. There are at most 4,096 segments, which take 94 KB, and 128 MiB of names. The excerpt keeps its streams.

**A proof** needs no manifest. Its verifier hashes the folder by the saved listing, as it does today, and compares `content`.
A proof of some files adds the index and their pages, which the signed row authenticates. Both are `sealrun-proof/2`.

A result of up to 16 MiB with no early segment stays a `Payload::Blob`, so the flood keeps its path and its pushes.

## A result

**While the task runs**, an `Outflow` looks at its folder each second, or for a tenth of the time if looking is slow.
A whole chunk is ready at once, and a short one when its file has stood still between two looks. Sizes and times only say
where to look. Spare time in that tenth goes to hashing old chunks again, which finds writes through a mapping. A hash that
is in a segment already is skipped, so a rename costs nothing.

A segment is cut when the ready bytes reach 1/64 of those sent, within 4 MiB and 2 GiB. So under 2% waits for a cut, and
4 TiB makes about 2,450 segments. A file that spoils two segments waits for the exit. Early sending pauses while the bytes
known to be dead exceed both 64 MiB and a fifth of the live ones. If the exit finds too many segments, the emptiest are sealed anew.

| Matter | Rule |
|---|---|
| Announcing | Watchers who may read the job get `Early`, an unsigned page of the segments that a quorum has, and the bytes delivered for `status`. The client keeps them sealed in its hidden folder, and asks from the last that it knows. |
| Pinning | No record is written. Each segment has a checksummed *table* of its chunks in the worker's folder, synced before a piece leaves. A start spares the segments of unfinished jobs' tables. A lost table costs only sending again. |
| Order | Early segments rank behind every blob that a job awaits. They get no spare copy. |
| The worker's disk | Sealed copies of unfinished jobs take at most an eighth of the free room that is not promised. Past that, those on a quorum are evicted, and then the rest are abandoned. |
| Mirrors' quota | They count as any blob, and against their own job's promise first. Beyond it they take only spare room, and are dropped for any finished result that is refused. |
| Sharing | Results share no segments, since each job has its own secret. Readers and tombstones stay per blob. |
| Freeing | Those that the outcome does not name go after its commit. Wholly dead ones go after any later commit, which shows that the worker is not fenced. The daily listing finds the rest. |
| Handovers | Fills carry logs and left items, and no blobs. Segments move as blobs do, by fetches from former members, and count in the all-clear. Early ones count too, or a drained disk would cost a day's upload. |

**At the exit:**

1. Survey and hash everything. Sync the folder unless all of it can be sealed on this disk now. Record `content` in `Exited`.
2. Ask the mirrors afresh about the early segments. One that is whole nowhere is forgotten, and its chunks count as new.
3. Seal the new chunks and the manifest, and record the tree in `Exited`. On a tight disk, segments shrink to 1/2,048 of the
   result or 32 MiB, whichever is more, and are evicted in turn. That room is part of the job's promise.
4. Sign once every named segment is on a quorum **at the same time**.
5. After the commit, seal evicted segments again from the folder, giving its blocks back as that goes. Pieces that hold dead
   bytes come by ordinary repair. Then discard the folder. A crash here needs no undoing, since repair can bring everything.

A restart goes on from the recorded tree if its segments are whole. Otherwise it starts at step 1, and may sign a success
only if `content` is the same.

## Inputs and their cache

Let *T* be 1/512 of the inputs, rounded up to a power of two, and at least 128 KiB. A file of *T* or more has segments to
itself, which depend on neither its name nor its neighbours. Smaller files are packed by parameter in the order of paths,
with a cut after each chunk whose key, modulo *T*, is less than its length. So a changed file spoils about one segment.
*T* doubles if there would be too many.

1. The client hashes its inputs, seals the segments that its spool lacks, and submits.
2. The worker pins those that it has, and answers `Missing` with the others.
3. The client announces these, and its `Replicator` stores them in its tray. The worker pulls them from there as they grow.
4. The worker orders each holder to **adopt** them, by a hard link from the tray. It accepts the job once its own disk and a
   quorum have every segment. A lacking copy is fetched between mirrors.
5. Each job unpacks a copy of its own, and checks every hash before its start. No task can reach the cache.

With `--leave`, the cover names every segment. A mirror links into the tray those that it has for that worker with no
readers, which are inputs, and the client sends the rest. Each name pins the bytes by itself, and each counts in its own quota.

A segment is *pinned* while an upload or an unfinished job names it. It is *cached* while only a finished job's
`Record::Inputs` or a broken upload does, which gives the 7 days. The worker evicts the least recently used, here and on the
mirrors, before it refuses anybody room. `delete` and a revocation remove those jobs' names, and what has none left goes.

## Partial reads

A reader pulls the index, the pages that its paths or the fixed start of its globs select, and the pieces under those
files' chunks. It sorts the wanted rows into one scratch file for each segment, and works through four segments at a time.
A whole download is the same with everything selected, and takes early pieces from its disk, deleting each segment once its files are synced.
`fetch --only`, logs, unpacking and a step's sources all use this one reader.

A step pulls with its user's permit in place of a pass for each blob, and the mirror judges it as that user. To read while
the source's worker is off, it also needs the outcome. For that, deposits get a key for each job, which `Source` carries.
**This is the least checked part**: a permit under a rotated key must still wait for the lender.

## Earlier releases

`Inline` and `Blob` stay in use for small results, so their readers and `sealrun-proof/1` are no dead weight, and still take
20 GiB. An older client reads a tree as *unknown*, and an older worker refuses one as *unsupported*, by the
[present rules](../docs/spec/changes.md). A saved request with a `Blob` goes through the tray as one segment. An older client's
offer gets no answer, so its request must be refused with the advice to upgrade. A folder that an earlier release left with
holes is written back once, at the start, so `Source::restore` stays as a migration.

## Options that were rejected

| Option | Why not |
|---|---|
| One growing blob for a run | Mirrors promise room by a blob's length, and could never free its dead parts. |
| A blob for each file or chunk | A million files, syncs and checks of the policy on each mirror. |
| One layer, with a key for each segment | It opens a deleted file that was packed beside others. Sealing those again could resend the whole run. |
| One layer, with a key for each piece | The manifest passes 2 GiB, small files need another framing, and early pieces cannot be checked. |
| A random key, and sealing in one read | A machine restored with its memory repeats the key over other bytes. Mirrors would then mix two segments under one ID. |
| The list of segments inside the manifest | Recovery, sweeps and admission would each have to read a blob before they knew what to keep. |
| Cutting files by a rolling hash | It helps only with insertions. Instruments append and overwrite. |
| Keeping the plain folder as the worker's copy | It deletes more, but leaves plaintext for a week, and needs a second kind of scrub and repair. |
| No copy on the worker | With one node, a result would be on one disk. |
| Counts of references on mirrors | They would be new replicated state, to be mended after each rollback and handover. |
| Plain cached files, linked into jobs | A task could spoil them. |
| Adopting by a rename | A worker that died before its commit would leave a confirmed left job with inputs that look like strays. |

## Roofline

| Case | What binds | Estimate | Goal |
|---|---|---|---|
| 240 MB in 40 s, on 10 MB/s and 40 ms | A rewritten chunk and the last file, 1.0 s; five round trips, 0.2 s; the client's disk, 0.6 s | 2 s | 5.4 s |
| 1 TB on 12.5 MB/s, with disks of 1 GB/s | The worker's read, 1,000 s; the last segment up and down, 340 s; the client's read and write, 2,000 s | 3,340 s | 8,000 s |
| The same on 50 MB/s | The same disks | **3,090 s** | 2,000 s |
| A small file among a million, in 4 TiB | The outcome, 56 KB; the index, 128 KiB with paths of 50 bytes; a page; two part-used pieces | 0.7 MB | 1 MB |
| Memory | 24 bytes for each known chunk, or 6 MB a TiB; about 100 for each name; 48 MiB of pieces | 250 MB at both limits | 512 MiB |
| Three nodes | 3 × 370 MB/s, over the bytes that nodes take in for each byte | 555 MB/s at 2, **396 at 2.8** | 450 |
| Twelve nodes | The same | 2,220 MB/s at 2, **1,110 at 4** | 1,200 |

The 2.8, and 330 to 410 MB/s for a node, were measured with 0.4.0. **Segments alone do not reach the last two goals.** The
bulk links of both the worker and the reader must end on a holder's node, which is separate work. Memory is bounded by the
limits rather than flat, so a worker must pack only one job of a million files at a time.

## Hazards that the goals miss

| Hazard | Answer |
|---|---|
| Keys come last, so the client's pass cannot overlap the worker's. "One read of the folder" is out of reach on a fast line. | Report it. Only giving keys early would mend it. |
| A spent key is compared by the old archive's digest. A new digest would turn a repeated command into a conflict, and could give a keyless row a new identity. | Always fill `plain_inputs` in the old way. Pin that with a vector from 0.4.0. |
| A proof shows the wrap and seeds, so a colleague could put other bytes under a cached ID. | The signer is in the segment's key. A chunk with good tags and a wrong hash is pulled once more from another source. |
| IDs now recur, so a late drop can meet a new pin. | Inputs get no tombstones. `Moment` guards the order, and an adoption must count as a keep. A report from before the drop must not count. |
| An evicted early segment looks like damage, and would be pulled back down the lab's line. | The manager marks it remote until step 5. |
| A deletion must commit with up to 4,096 tombstones, and each segment's list of readers is dated against trims. | Assert that they fit one entry, and time the renewal of the lists. |
| A left request and its cover share a datagram: 94 KB and 86 KB. | Refuse parameters that do not fit, before any upload. |
| Dead bytes stay beside live ones, and count in the quota. | They are bounded only as far as they were noticed. If mirrors refuse the rest, drop the emptiest segments and seal their live chunks anew. |
| A rotation changes the user's secret, and one changed byte resends up to 2 GiB of an input file. | Accepted. Both miss the 1.25. |
| The relay sees a run's pace, and that two jobs share an input. Scratch leaves the lab, and the worker's identity can open what it can guess. | Say so in the threat model. |
| A task can swap a file for a link or a FIFO during a look, and an open file keeps deleted blocks. | Open as `Source` does, without blocking, for one chunk at a time. A failed look never fails a job. |
| A mirror cannot evict the cache of a worker that is off. | It stays within that worker's quota, until it returns or is reclaimed. |
| Inputs need their size twice, on the client and on the worker. | Refuse at once where they do not fit. |
| `MAX_PAYLOAD_BYTES` bounds blobs, and also sets the file size limit that a worker demands. | Split it. Raising it would stop workers that start today. Raise `max_output` (16 GiB), the blob quota (256 GiB) and the left quota (64 GiB) together. |

## Steps

Paths start at `crates/`. Step 0 takes the first ten minutes, and then four builders work side by side. A step that is
*safe alone* may land with its tests and nothing else. Readers land before writers.

| Step | Who | Minutes | Files | Work | Safe alone |
|---|---|---|---|---|---|
| 0 | A | 0–10 | `protocol/src/{tree,job,limits,message}.rs` | The types below. Trees are refused. | Yes |
| 1 | A | 10–30 | `transfer/src/{segment,seal}.rs` | Keys, sealing and vectors. `Opener` takes a blob with no hashes. | Yes |
| 2 | A | 30–55 | `archive/src/{pages,manifest,verify}.rs` | Pages, `content`, and names in one buffer. | Yes |
| 3 | A | 55–80 | `client/src/proof.rs`, `runner/src/task/mod.rs`, quotas, the specification | Proofs, and then the limits. | Limits after 6 and 9 |
| 4 | B | 0–25 | `worker/src/state/`, `machine/{ending,recovery,readers,compaction/claims}.rs`, `blobs/manager/`, `transfer/src/replicator.rs` | Many blobs for a job, `Evict`, and the early rank. | Yes |
| 5 | B | 25–60 | `worker/src/outflow.rs`, `machine/packing/`, `blobs/output.rs`, the simulator's `world/output.rs` | Trees at the exit. Delete `Restore`, and `Release` before the commit. | After 1, 2 and 10 |
| 6 | B | 60–80 | The same, and `machine/space/mod.rs` | Looks, tables and `Early`. | After 5 |
| 7 | C | 0–20 | `storage/src/{folder,fake/folder}.rs`, `mirror/src/blobs/{catalog,writer}.rs`, `transfer/src/wire.rs` | Adoption, both ways. | Yes |
| 8 | C | 20–50 | `client/src/core/left/`, `worker/src/machine/uploading.rs`, `blobs/manager/link.rs` | All inputs by tray. Delete `Offer`, `Taken` and the client's server. | After 4 and 7 |
| 9 | C | 50–80 | `worker/src/cache.rs`, `machine/space/uploads.rs`, `client/src/{client/spool,transfers/packing}.rs` | Trees as inputs. The cache replaces parking and rivals. | After 8 and 10 |
| 10 | D | 10–55 | `transfer/src/reading.rs`, `client/src/transfers/{download,reader}.rs`, `worker/src/blobs/{unpack,pick}.rs`, `machine/sources/files.rs`, `mirror/src/blobs/access.rs` | One reader for all payloads, and pulls by permit. | Yes |
| 11 | D | 55–80 | `client/src/transfers/early.rs`, `cli`, Python | `--only`, progress, and early segments in place of previews. | `--only` is; the rest with 6 |
| 12 | Any | Later | `protocol/src/{mailbox,source}.rs`, `link` | Sources whose worker is off; bulk links to holders; the measurements. | Each is |

Steps 0 to 11 fit 90 minutes only if nothing slips, and step 12 does not fit. The longest path is 0, 1, 2, 5, 6. Step 8 adds a
round trip to a small upload, so time a sheet of them before it lands. With three builders, leave out C's steps.

Each state machine comes with its mutants: an outcome that trusts times, one signed while a segment is short, a chunk sealed
without its check, a block given back before the commit, a dead chunk's key in a page, and a pinned segment evicted.

### The seams

```rust
// protocol::tree (A). `Payload` gains `#[n(2)] Tree(Box<Tree>)`.
pub struct Tree { pub wrap: Secret, pub segments: Vec<Segment>, pub root: Root,
                  pub content: Hash, pub bytes: u64, pub entries: u32 }
pub struct Segment { pub seed: [u8; 16], pub len: u32 }
pub enum Root { Inline(Vec<u8>), Index(Chunk) }
pub struct Chunk { pub hash: Hash, pub key: Secret, pub segment: u16, pub offset: u32, pub len: u32 }
impl Payload {
    /// Replaces `blob()`. A segment's `Blob` has no hashes, which a signed `Blob` still must have.
    pub fn blobs(&self, signer: Address) -> Vec<Blob>;
}
// WorkerMessage::Early { job: JobId, wrap: Secret, first: u32, segments: Vec<Segment>, delivered: u64 }
// WorkerMessage::Missing(JobId, Vec<u16>)      ClientMessage::EarlyFrom(JobId, u32)

// transfer::segment (A), for B and C.
pub struct Table { pub segment: Segment, pub chunks: Vec<(Hash, Range<u32>)> }
pub enum Sealed { Whole, Changed(usize) }
impl Sealer {
    pub fn for_result(worker: &Identity, job: JobId) -> Self;
    pub fn for_inputs(user: &Identity, worker: Address) -> Self;
    pub fn table(&self, chunks: &[(Hash, u32)], align: u32) -> Table;
    pub fn row(&self, table: &Table, segment: u16, chunk: usize) -> Chunk;
    pub fn seal(&self, table: &Table, read: impl Fn(usize, &mut [u8]) -> Result<(), Error>,
                store: impl FnMut(&[Piece]) -> Result<(), Error>) -> Result<Sealed, Error>;
}
pub fn open_chunk(chunk: &Chunk, bytes: &mut [u8]) -> Result<(), Error>;

// archive::pages (A), for B, C and D.
pub enum Row { Entry(Entry, Detail), Chunk(Chunk) }
pub fn paginate(rows: impl Iterator<Item = Row>) -> impl Iterator<Item = Page>;
pub fn rows(page: &[u8]) -> Result<Vec<Row>, Error>;
pub fn content(manifest: &Manifest, hashes: impl Iterator<Item = Hash>) -> Hash;
impl Index { pub fn pages_under(&self, prefix: &[u8]) -> &[Chunk]; }

// transfer::reading (D), for the client and the worker.
impl Reading {
    pub fn new(payload: &Payload, signer: Address, only: Filter, scratch: Arc<dyn Folder>) -> Result<Self, Error>;
    pub fn poll_want(&mut self) -> Option<(Blob, Pieces)>;
    /// Returns the bad pieces.
    pub fn handle_pieces(&mut self, blob: BlobId, pieces: &[Piece]) -> Result<Vec<u32>, Error>;
    pub fn poll_output(&mut self) -> Option<Read>;
}
/// Offsets are those of the selected files' archive, so `Staging` keeps its interface.
pub enum Read { Listed(Arc<Manifest>), Bytes(u64, Bytes), Finished(BlobId), Done }

// worker (B). `Call` gains `KeepEarly(JobId, Blob)` and `Evict(BlobId)`. `Keep` and `Expect` take
// a `Vec<Blob>`, and answer once for all. `Record::Ended` gains a list of IDs.
impl Outflow {
    pub fn handle_tried(&mut self, tried: Tried, now: Duration);
    pub fn handle_copies(&mut self, blob: BlobId, is_kept: bool);
    pub fn handle_exit(&mut self, limit: u64);
    pub fn handle_committed(&mut self, proof: Disposable);
    pub fn poll(&mut self, spare: Room, now: Duration) -> Option<Flow>;
}
pub enum Flow { Disk(DiskOp), Blobs(Call), Announce(Segment), Hashed(Hash), Packed(Tree), Stored }

// worker::cache, and the mirror (C). `wire::Item` gains `adopt_from: Option<Address>`, and
// `Folder` gains `fn link(&self, from: &str, to: &str) -> io::Result<()>`, for paths below it.
impl Cache {
    /// Returns the indexes of those that are missing.
    pub fn pin(&mut self, job: JobId, blobs: &[Blob]) -> Vec<u16>;
    pub fn handle_stored(&mut self, blob: BlobId);
    pub fn unpin(&mut self, job: JobId, time_ms: u64);
    /// Both return what to forget after the next commit, unless it is pinned again by then.
    pub fn remove(&mut self, job: JobId) -> Vec<BlobId>;
    pub fn evict(&mut self, needed: Room) -> Vec<BlobId>;
}
```
