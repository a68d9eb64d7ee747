# An independent check of held deliveries, throttling, quotas and input

**Status: record.** Somebody who wrote none of it read the changes to clients, throttling, quotas and input since 0.3.0, and tried them on real processes.
No event was lost or reordered, and none was repeated after a close that succeeded. Quotas gave two kinds of wrong answer, of which parts remain.

## What was run

Each run had three brokers, unless it says otherwise, on four cores of a busy machine.

| Subject | Trial | Result |
|---|---|---|
| [Held deliveries](callbacks-and-full-windows.md) | Six C++ bridges republished 18,000 events each through windows of 8 to 200, in processes of up to 5 s, while brokers were killed and paused. They used one client, two, two that feed each other, a `Loop`, `stop()` and conflation. One run each: plain, against brokers of 0.3.0, and with a rate that made holds last 35 s | Every event once and in order, or with conflation each key's last |
| | The same with a window of 1 on a slow disk | Four closes ran out of their 60 s, at two events a second, and two events came again after one. That run ended before its feed did, so it shows nothing about losses |
| | Six sessions behind a standby that had no name for 25 s, and a kill | Nothing lost, and 12 MiB of memory. Two sessions stayed away: see below |
| [Throttling](publishers-never-stop-a-connection.md) | 44 publishers, half of 0.3.0 and half sequenced, sent 253 MB at 6 MB/s. There were eight standbys, two killed holders and three broker faults | Once and in order. No living holder was fenced. 1.4 GB crossed the network, with copies and deliveries |
| | 24 STOMP senders through a kill and a pause | Every receipt came, and every event once and in order |
| Time limits | Clients that say that they are full, and also change, ask for snapshots, reconnect, or say in between that they have room | All six expired after 7 s, under a limit of 5 |
| [The tenants' lease](fresh-proof.md#a-cloned-machine) | A broker cut off from all. A restart in a new network namespace | Tenants were refused from 40 s, and the operator was not. `revoke` waited 48 s, once |
| Quotas | Five tenants at or beyond their quotas through 22 kills, pauses and cuts. Then, with six brokers, both holders of a group down for 14 s | Exact through the single faults. See below |
| The authority | It was renewed after it had expired | Healthy 2 s after SIGHUP, and a running client went on |
| Tables | 161 files, most of them ways to save three tables, and two real files of JSON lines, against 0.3.0 | Ten tables differ, each for a title, a comment or a control character |

## Quotas

**A session that was deleted and made again at once was refused,** 4 times in 480, with no fault at all. The deletion had been answered, but its broker had yet to report it.

| Option | Verdict |
|---|---|
| Ask the root before refusing | Not built. The root has not heard of the deletion either |
| Answer a deletion only once every broker has heard | Not built. Every deletion would then depend on the first stream |
| Wait, and then judge once | Not built. Another client may have taken this one's room while its own deletion is still unreported |
| **Hold the Open until there is room, or for six heartbeats** | Chosen, for a refusal that rests on other brokers' counts. A true refusal is that much later, and the rule rests on a timer. None of 461 was refused afterwards |

A subscribe can be refused in the same way after an unsubscribe elsewhere. Changes are judged in order by other code, and a refused one can be tried again, so that is left as a known issue.

**Usage in a log that has no primary in reach can be taken again.** A tenant got 7 of 6 sessions and 21 of 20 subscriptions. Brokers forget a missing count after eight heartbeat timeouts.
Even before that it is only a floor under the others' usage, so in the simulator two brokers each took the remaining half, for 30 of 20. Where the log failed over, all 40 timings that were tried were exact.

| Option | Verdict |
|---|---|
| Grant no room while any log is uncounted | Not built. Every tenant has quotas by default, so one lost group or site would stop all new sessions |
| Remember the missing amount for as long as the outage lasts | Not built. A broker that starts meanwhile would not know it |
| Store each log's counts in the first stream | It would be exact, and is a change of protocol. Until then this is a known issue |

## Other fixes

| What happened | Cause and fix | Test |
|---|---|---|
| A session that lost its broker during a hold stayed away until the hold ended | Every Redirect of its search waited behind the held deliveries. Now only one for an open session does | `Holding.AnotherSessionFinds...` |
| A publisher's `on_answer` published to one that had closed. Its own close succeeded, and an unrelated session's failed | Only sessions were taken to feed publishers. The channel whose answer it was now reports the drop | `Api.OnlyThePublisherFails...` |
| `$delete` was saved as an attribute if an invisible character came before it, or it had a wide dollar or a Cyrillic letter | Names are now compared as they look | `Event.RefusesAnInstruction...` |
| `--skip -1`, or a `--skip` beyond the input, published nothing with exit 0. `--count -1` had no limit | The parser wraps a negative number round. All three are refused | `instructions_test.py` |
| A change with two fields `filter` or `id` used the last | It is refused, as such an event is | `Changes.AFieldThat...` |
| A wrong argument was printed with its control characters | The parser prints its own errors, which are now escaped | `instructions_test.py` |

These are left as they are, since each is refused with a message: a credential with a no-break or zero-width space after it, and a good table that has a word in its first row above a number in its second.

## Tests that lost lines

The changed tests of clients, streams, throttling, tenants and upgrades, `tests/promises` and `.ci` were read against 0.3.0's. They are as strict as before, apart from clients of 0.2.0 and 0.1.0, and these:

- `tests/promises/judge.py` now reports a forgotten ending only if it was told before the next process began. A paused process can rightly be told later.
- The planted bugs are no longer searched for under a sanitizer, and the client fuzzer's seeds no longer run under ThreadSanitizer.
- `Identity.AMachineWhoseWholeDevice...` no longer expects the clone's original to be listed. `TenantLeases.*` check the revocation instead.

## Not tried

Holds in C, Java and Python, which were only read. Exits and signals. stomp.py's heartbeats, keys that look alike, and joined PEM files. `--resume-after` beyond its syntax. A true clone of a machine. More than six brokers, or slow links.
