# `worker init --fleet` succeeded although the worker had not joined

- **Found by.** A model that tested the known bugs.
- **How it showed.** The running worker refused the reload, stayed alone, and ran a key that the fleet had spent.
- **Cause.** Every error of the reload became a note.
- **Fix.** The command asks whether a reload would be refused before it uses the ticket. If the folder is locked, any failure of the reload
  fails the command.
- **Tests.** `known/worker-init-succeeds-although-the-worker-has-not-joined.py`.
- **Cost.** None.
