# `repair` deleted another machine's half-copied segment

- **Found by.** A model that read the code as a tester. The one that fixed it wrote the script.
- **How it showed.** A copy of a home broke off, and `repair` ran there. A synchroniser passed the deletion on, and the first
  machine lost its jobs.
- **Cause.** `repair` took a file that is shorter than its name for damage, kept what was readable, and removed it.
- **Fix.** It first makes such a file whole from `copies`, which also mends a half that has replaced the whole. Failing that it
  refuses, unless this writer made the file. Its user copies the file again, or gives it up by adding `.cut` to the name. Leaving
  the half in place beside a repaired copy was rejected, since `rsync -a` would then put it over the whole one with nothing to
  notice it.
- **Cost.** One more step for a file that was cut short before a reboot. A tool can still put a half over an older segment, which
  has no copy. The home then says `damaged_outbox`.
- **Tests.** `client/repair-deletes-a-half-copied-segment.py`.
