# Clients for Windows and macOS

Most scientists' laptops do not run Linux. The client used Unix calls in three places: the outbox, unpacking results, and
the command line's signals. It also depended on the runner for checking a sheet's values, which moved to the protocol.

## Locks

The standard library's `File::lock` calls `LockFileEx` on the whole file. Microsoft documents that such a lock bars reads
through any other handle, even in the same process, and the outbox reads a segment through a second handle while it holds
it. A separate lock file on every system would have solved that, but a released client that shares the home locks the
segment itself. So Unix keeps `flock`, and Windows locks one byte past any file's end, which is documented as allowed.
A folder cannot be locked there. The home gets a file for it. A staging folder is opened for writing without sharing that
right, since a file inside it would stop its rename.

## Durability and privacy

- On macOS the standard library already syncs with `F_FULLFSYNC`. SMB shares refuse that call, and Go and libuv fall back
  on `fsync`. This does too, but only for the three errors that mean "not supported".
- Windows does not document flushing a folder. Renames use `MOVEFILE_WRITE_THROUGH`, and the folder is flushed if it can be.
- An access list that names the owner would shut the user out of a home made in an elevated shell, where the owner is the
  administrators' group. The list names the account.

## Names

| Option | Why not, or why |
|---|---|
| Refuse the result | One odd name would keep every other file from its user. |
| One set of rules for all systems | `12:30.log` would change on Linux and macOS, and break pipelines that expect it. |
| Probe the disk | The saved names would depend on the disk, so `verify` could not work them out again. |
| Rules for each system, from the listing alone | Chosen. |

`%` itself is not escaped, so that ordinary names stay. The mapping therefore cannot be inverted from the names, and a
folder that has lost anything gets a copy of the listing. `verify` accepts a stricter system's names only if nothing else
has a member's usual name. Otherwise a forged `readme` could lie beside a true `readme (2)` in a folder that verifies.

## Checking without those systems

The first Windows build, with dependencies optimised, took 23 minutes of processor time, so the check builds without
optimisation. Twelve tests under Wine then took 38 s on 32 cores with a load average of 255. A download of 40 MiB that was
killed after 26.1 MiB had passed took 16.1 MiB more. For macOS, `cargo check` would not have found
a missing system call, so the check links with Zig. Nothing has run on real Windows or macOS.

## A locked home

`--wait` did not limit the wait for the outbox. Polling the lock would have been simplest, but a process that works without
pause frees it for only an instant at a time; that was reasoned, not measured. A thread still waits in the kernel, and an
atomic flag settles whether it does its work or its caller has given up. That is what lets the error say that nothing was sent.

## Two faults that only Wine showed

Both came in with 0.3.0's last features, and passed every test on Linux.

- **Every command hung.** Reading the outbox without waiting took its lock, and then took it again. `flock` allows that, and `LockFileEx` waits for itself. It is now taken once.
- **An unoptimised build overflowed its stack** when it sent input files. Commands run on the main thread, which has 2 MiB under MinGW and 1 MiB under MSVC. A linker flag now gives it
  Linux's 8. A thread of its own would have done too, but would have changed every platform. The flag for MSVC is untested.
