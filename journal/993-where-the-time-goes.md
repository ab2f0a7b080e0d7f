# Where the time goes after blocks and the write feed

**Question for a machine of its own.** Does the whole `production` profile, with 40 million files at 90 s lag, run without a wrong answer on the new storage, and what takes its CPU time?
Runs at 5 s lag cannot show whether the backlog is level.
