# The systemd unit ignored the plan's data folder

**How it showed.** A cluster whose plan had its own `data` folder was put under systemd. Every process found an empty folder, so they
founded a new cluster, and durable sessions started afresh in silence. The old folders were intact.

**Cause.** The unit gave `--data /var/lib/weir`, which overrides the plan.

**Fix.** The unit leaves the folder to the plan, whose default is the same. For any other it needs `ReadWritePaths`, and without that the
node fails and says why.

**Test.** `test_the_units_command_runs_a_node_that_stops_cleanly_when_it_alone_is_signalled` in `tests/end_to_end/operation_test.py` now
checks where the data is. It runs the unit's command, but not under systemd.

**Cost.** Where the old unit has been overriding a plan, the data must be moved to the plan's folder before the new unit is used.

**Found by** an independent tester of the operator's tools.
