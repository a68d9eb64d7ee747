# Planning again forgot the data folder

**How it showed.** A second `weir plan` without the first one's `--data` and `--set` silently moved every process to the default
folder, where they founded an empty cluster.

**Cause.** The command started from the inventory that it was given, and compared neither with the earlier plan.

**Fix.** It keeps what flags gave the earlier plan. It refuses another data folder, and a setting on which the inventory and an
earlier flag disagree. It also refuses a finished plan that has lost its `inventory.toml`, which alone says where the data is.

**Test.** `PlanningAgain.*` in `src/tools/deploy/plan_test.cpp`.

**Cost.** A plan's `inventory.toml` has a new key, `set_by_flag`. To move the data, an operator must edit that file.

**Found by** the independent review of `6f17164`.
