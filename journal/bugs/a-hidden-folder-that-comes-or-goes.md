# A hidden folder that came later was open, and one that went stopped all new shims

- **Found by.** A model that tested the runner.
- **How it showed.** Tasks read a home that was made after the worker's start, and a `hide` folder that was replaced.
  Once one was removed, a shim's death failed the whole queue.
- **Cause.** The list was resolved at the worker's start, and covered once by each shim.
- **Fix.** Absent paths stay in the list. A shim looks at each before a job, at most once a second, and hides what has
  come. A job that is already running is not protected.
- **Cost.** The account's home is hidden even while it has no identity.
- **Tests.** `a_private_folder_may_come_go_and_be_replaced` in `crates/runner/tests/processes`,
  `testing/regressions/runner/home-or-hide-folder-made-later-is-open.py`,
  `testing/regressions/runner/no-shim-starts-once-a-hidden-folder-is-gone.py`.
