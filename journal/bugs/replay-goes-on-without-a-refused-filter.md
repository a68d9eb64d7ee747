# A replay went on without a refused filter

**How it showed.** A replay's only filter had a mistake. The process corrected it and subscribed again, and was acknowledged, but got only live events.
Under `--max-changes 2`, a replay with ten filters had the past of two. Its session then existed, so the same command could not be given again.

**Cause.** The first changes are logged together at the start's offsets, refusals included. That uses the start up, and nothing said so.

**Fix.** If one of those changes is refused, all are, and the session then ends with that code. It is deleted, as for a start that is no longer kept.
The library leaves a replay's oversized filter to the broker, which would otherwise wait for it for ever. If it must refuse one itself, as through `Handle::refuse()`, it ends the session with that code.
The refusals are sent only once the deletion is saved. A client that had heard more than the record says would otherwise pass for evidence of a restore.

Keeping the start until some filter was accepted was rejected. It would serve a replay with one filter, but not one with several, and would hold every stream back meanwhile.

**Test.** `Subscribing.AReplayEndsIfTheLibrary...`, `test_a_replay_with_a_refused_filter_leaves_no_session...`, `test_the_quota_of_changes_refuses_a_replay_whole` and `test_nothing_is_sent_behind_a_replay_whose_selector_is_refused`.

**Cost.** A program must open the session again to correct a filter. A replay can have no more filters than `--max-changes` allows at once.

**Found by** a reproduction, after an independent test of replay gave the lead.
