# Success is never inferred

## The problem

Eight known faults had one shape: something reported success because it had seen no failure. Three needed no failure of the cluster and no setting.
A STOMP worker that had the RECEIPT for its DISCONNECT got 47 of 180 acknowledged messages again, when publishers' names had 120 bytes.

The rule is that success is reported only on evidence of it. Without that, the answer is an error, or the safe outcome.

| Fault | What holds now | Test |
|---|---|---|
| Python confirmed an event whose failure was caught | Closing never confirms the last event taken | `check_that_a_caught_failure_keeps_its_event` |
| Python gave a handler an event that had been handled | Closing never gives a handler an event that was taken | `check_that_close_repeats_no_event_after_a_read_that_never_began` |
| A STOMP bookmark was cut short at 16 KiB | It holds 1 MiB, and beyond that DISCONNECT gets an ERROR | `Bookmark.HoldsEveryPublisher`, `Stomp.ADisconnectGetsItsReceiptOnlyIfTheWholeBookmarkIsSaved` |
| The edge said `closed` without saving the bookmark | It says `disk_full` or `quota_exceeded` | `EdgeTest.ASessionIsNotToldClosedIfItsDiskHasNoRoomForItsBookmark`, `EdgeTest.ABookmarkIsNotKeptBeyond...` |
| Status exited 0 for six seconds while a gateway was cut off | The first status exits 1 | `RoundTrips.*`, `test_status_names_the_cause_when_there_is_no_way_round` |
| Status missed one stalled STOMP session | Every channel proves a round trip | `test_status_sees_one_stalled_session_among_sound_ones` |
| An old connection revived a subscription whose deletion was forgotten | It may create no session | `ForgottenDeletion.*` |
| Another broker's folder was accepted if its label was damaged | The journal names its broker | `test_that_of_another_broker_is_refused_though_its_label_is_damaged_or_gone` |

## Python

[Three rounds of inspecting exceptions and tasks](bugs/python-close-confirms-an-event-that-was-not-handled.md) each left a case, and the last cannot be
closed: a caught failure leaves no trace. `confirm()` replaces all of that. The cost is one line in a program that breaks out of its loop, and a repeat, never a loss,
if it is forgotten.

A session without a name is the exception to "`close(handle)` then acts as `close()`". It has no next process, so that would have thrown away the events that the caller asked for.

## The bookmark

The plan was to drop the marks that a confirmed checkpoint covers, which would keep a bookmark as small as the unconfirmed window. That is the same mistake again.
A Confirm has no answer. It can be lost in a failover, and a nearly full disk skips most of the writes that it allows (`ReserveAllowance::admit_progress`).
So no mark is dropped for that reason. The only evidence is an answered change, which already discards the bookmark of earlier connections.

The cost is a needless ERROR for a connection that has consumed from more publishers than fit, about 8,000 with the longest names and 45,000 with generated ones, and that
leaves with a message unacknowledged. The most recent 1 MiB is saved all the same. A gateway could make an empty change to get evidence, but a change waits for the client's ACKs.

A bookmark that waits for room on a full disk can now be 64 times as large, so it counts toward its tenant's waiting bytes.

## Status

| Option | Why not |
|---|---|
| Report an unreachable broker sooner | Any delay leaves a window, and a channel that is stalled beside brokers that answer is never reported |
| Take a heartbeat as proof | It tests one direction, and may have been sent before the question |
| One probe for each pair of brokers | It misses a single connection that a firewall has dropped |
| A Ping on every connection | Chosen |

The gateway is one more probe of the `HealthCheck`. Checks begin at least 100 µs apart for each native client, so polling cannot fill the gateway's thread. That figure is an estimate.

Two waits are excused, or any tenant could make the cluster unhealthy at will: a subscription whose STOMP client does not read, and a first opening or a deletion that a broker which answers keeps
waiting. A session that has been open and cannot open again is always named, even if the cause is its tenant's quota.

## Deleted ranks

The floor applies only to the Open that creates a session. The list is also read by a broker that merely does not lead the session's group, so refusing there would have kept an old connection from its existing subscriptions.

## The label

A folder that was last used by 47954efc has no name in its journal until its broker has started once more. Until then only its label protects it, as it does if the journal's record is damaged too.
