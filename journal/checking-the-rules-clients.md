# Checking the rules for clients, by somebody who did not write them

This covers [success](success-is-never-inferred.md), [names](names-and-listing.md), time limits and [STOMP's dialects](stomp-clients-and-dialects.md).
The trials ran on three real brokers, unless a row names the simulator.

## What was found

| Trial | What happened | What holds now | Test |
|---|---|---|---|
| A `client-individual` subscription resumes with a new selector, and skips the only message of its backlog | No message and no ERROR in 80 s, and no timer was running. The timer needed an ACK of a later message, and a replay sends none while a change waits | An ERROR after ten idle minutes | `Stomp.AChangeDoesNotWaitInSilenceForEverForTheOnlyMessage` |
| `Persistent:true`, `auto_delete:false`, `Ack:client`, `routing_key` in SUBSCRIBE | Accepted and ignored | Refused | `Dialects.ASubscribeThatAsksForWhatWeirLacksIsRefused` |
| `/topic/I*M`, `/topic/a.{[0-9]+}` | Taken as plain names | Refused | `Selector.OtherBrokersWildcardsAreHonouredOrRefused` |
| In the simulator, a group goes on without its backup and gains sessions. Its holders are lost with etcd, and it is recovered from that backup | An absent session started afresh in silence, and a running one was told `session_deleted` | Both are told `data_lost` | `OnlyAStaleCopyOutlivesEtcd.AndTheSessionsThatItLacksAreTold` |
| In the simulator, the witnesses change between etcd's loss and giving a group up | The new root lacked the record of that loss, so `names_lost` was never set | The root is copied | `ASiteIsLostWithEtcd.ItsAbsentSessionsAreToldThoughTheWitnessesHaveChangedSince` |

One minute would not do for the first. A slow job sends the same bytes as a skipped message, and one that outlasted the limit would be cut off in every attempt.
The last showed only because the stale copy's story still failed after its fix.

## A stale copy

The first guess was that this needs a missing placement. But a stale broker that returns in time gives the rebuild its own old placement, with the same result.
On six real brokers the fault was hidden, since other groups had to be given up, and they set `names_lost`.

| Option | Outcome |
|---|---|
| Refuse a copy that nothing vouches for | It destroys sessions that are usually intact |
| Count every recovery after etcd's loss as a reset | A site that returns whole would have new names refused |
| Count it so unless every broker answers, and a second copy is of the same epoch | Chosen |

An absent session that the stale copy does have goes on with the filters that it had then. Every record of its later changes is destroyed, which is part 2 of
[the fault model](../docs/promises.md#the-fault-model).

## What held

| Trial | Result |
|---|---|
| 14 DISCONNECTs in mid-backlog, with another broker killed within 40 ms of each | 3,000 messages of 30 publishers, none lost and none repeated after a RECEIPT |
| One skipped ACK | 100,000 later messages came. So did new ones after resuming with the same selector |
| Status beside 200 STOMP subscribers that do not read, and four that come and go | No false alarm in 469 checks |
| Three processes `create` one name, 30 times, with etcd wiped half way | One winner each time, and all 30 resumed with their event |
| A limit of 20 s on an absent session, beside a reader of bursts | It ended at 23 s, at 48 s with etcd paused for 25 s, at 59 s with the brokers paused as long, and at 42 s with its broker killed at 10 s. The reader never ended |

Python's closing was only read, and nothing was found. TLS and restored folders were not tried.

## Refusals that were left

- A healthy STOMP connection was "too old to create a session" after 2,100 deletions by later ones, and after one rebuild of etcd. A bounded list cannot tell it from a
  superseded connection. Giving it a new rank would let a late SUBSCRIBE through.
- An earlier client that reopens its own `~NAME` is refused, with the right words but the code `unknown`.

`/temp-topic/NAME` is accepted as an ordinary topic, though in ActiveMQ it is private to its connection. Nothing is missed by that.
