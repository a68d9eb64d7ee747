# Holders that were restored alone could only be started afresh

**Found by** an independent test of the operator's tools, with [snapshots at new addresses](snapshots-restored-at-new-addresses-destroy-sessions.md).

**How it showed.** Both holders of a log went back to a backup, and etcd did not. `weir recover` accepted only `--empty`, which destroyed sessions that both copies had whole.

**Cause.** No order could give up entries that etcd knew to be saved, and keep the state.

**Fix.** An order accepts a holder's whole but older copy, if every broker that is not retired answers, none has more, and a stream's copy has no abandoned entries. The log gets a break.
For a session group it also counts as a reset, so later sessions, whose names etcd has, are told even after `clear-names-lost`. Having `--all --empty` try the copy first was undone: it left no way to keep a session that accepts the gap from getting its old filters.

**What failed.** The comparison took both holders for spares, so as not to wait for a retired one. But a spare's damaged copy is ignored, so the later events on a damaged holder
were given up (`AHoldersInterruptedRecovery.DoesNotLetAnOldCopy...`). A holder that answers now counts as one.

**Test.** `OlderCopies.*`, and `test_all_keeps_the_sessions_of_older_copies` in `recover_command_test.py`.

**Cost.** Sessions that were deleted since the backup return without their names, and hold events back until etcd is rebuilt and they are deleted again.
