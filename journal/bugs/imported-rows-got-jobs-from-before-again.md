# After an upgrade, rows got their jobs from before `--again`

An earlier release's runs are worked out from its requests, by when they were made. Rows with large inputs are sent in
turn, and a few chance to be saved in one millisecond. Those were taken for a sheet, which shared more rows with the real
one than the single rows of a later `--again` did. So `--resume` gave 6 of 60 rows their older jobs. No release had this.
Each request with an upload or a source is now a run of its own (`client/sheets-of-an-earlier-release-keep-their-jobs`).

If that `--again` was cut short before the upgrade, its unsent rows got their older jobs too. Those releases derived a row's
intent from the run's ID, so the rows that the run lacks can be worked out exactly. But its mark goes by a sheet's text, which
plates of one template share, and running those rows could repeat another plate. So they run unasked only if the home has no
job with the same values and other inputs. Otherwise `batch` stops: `--resume` keeps their jobs, and `--again` runs just them
(`client/again-cut-short-before-an-upgrade-gets-older-jobs`).
