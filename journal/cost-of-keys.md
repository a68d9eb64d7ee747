# Keys and leaves are cheaper, but still dear

**Status: partly replaced** by [replaced-values-on-demand.md](replaced-values-on-demand.md). The aim was a p99 within 1.5 times that of events without keys. It is missed.

## What was changed

| Where | Change | Gain for an event, in single runs on a busy machine |
|---|---|---|
| Both copies of a stream | A cache of recent keys with several places for each hash, prefetching for a whole entry, and no allocation for a value | From 5 µs to 2.7 |
| An edge where nobody asks for leaves | The value that an event replaces is not matched | Not measured alone |
| An edge where everybody does | A subscription that accepts both values is dropped before its session is read, and the rest are prefetched | From 5.5 µs to 3.5 |

## Measurements

Tidewater on nine brokers, with TLS, for 8 s on 32 quiet virtual cores. Each row is one run.

| Load | p50, ms | p99, ms | Cores |
|---|--:|--:|--:|
| Plain | 8.4 | 29 | 11.0 |
| `--key symbol` | 11.8 | 107 | 15.4 |
| `--key symbol --leaves` | 1,245 | 3,473 | 18.0 |

## What is left

A replaced value is a second event. It is stored, sent to relays, matched there and sent to edges, whether or not anybody wants leaves. A stream could leave it out for children that have no such session,
but that needs a new flag in flows, and a fence when it changes. Not built.
