# Checking the rules for clients, by somebody who did not write them

This covers [success](success-is-never-inferred.md), [names](names-and-listing.md), time limits and [STOMP's dialects](stomp-clients-and-dialects.md).
The trials ran on three real brokers, unless a row names the simulator.

## What was found

| Trial | What happened | What holds now | Test |
|---|---|---|---|
| A `client-individual` subscription resumes with a new selector, and skips the only message of its backlog | No message and no ERROR in 80 s, and no timer was running. The timer needed an ACK of a later message, and a replay sends none while a change waits | An ERROR after ten idle minutes | `Stomp.AChangeDoesNotWaitInSilenceForEverForTheOnlyMessage` |
| `Persistent:true`, `auto_delete:false`, `Ack:client`, `routing_key` in SUBSCRIBE | Accepted and ignored | Refused | `Dialects.ASubscribeThatAsksForWhatWeirLacksIsRefused` |
| `/topic/I*M`, `/topic/a.{[0-9]+}` | Taken as plain names | Refused | `Selector.OtherBrokersWildcardsAreHonouredOrRefused` |

One minute would not do for the first. A slow job sends the same bytes as a skipped message, and one that outlasted the limit would be cut off in every attempt.
