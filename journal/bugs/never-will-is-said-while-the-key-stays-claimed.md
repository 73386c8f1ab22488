# "It never will" was said while the key stayed claimed

- **Found by.** A model that tested fleets.
- **How it showed.** With the coordinator off, a cancelled reagent's outcome got out through `jobs --worker`, or when the worker left its
  fleet. Another worker then gave a conflict.
- **Cause.** The list did not ask whether an outcome was withheld, and leaving published them all.
- **Fix.** The list shows such a job as open. A reload that leaves the fleet needs `--force` while any outcome is withheld. The script now
  allows that refusal.
- **Tests.** `fleet/never-will-is-said-while-the-key-stays-claimed.py`.
- **Cost.** A forced leaving still publishes them, and its refusal says so first.
