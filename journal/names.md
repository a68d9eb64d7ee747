# Plain names

**Status: stands.** The code uses the field's words, and the few terms of its own are in the [glossary](../docs/glossary.md). Older entries in this
journal keep the words of their time, and the tables here translate them.

## The problem

A review at `ec4b7d1` counted 52 special words in the code, of which a messaging engineer would guess 8. Several had three meanings: a *window* was
a batch of changes, a replay's credit and a client's limit. A search of the documents for back-pressure, fsync or watermark found nothing.

## The options

| Option | Outcome |
|---|---|
| Keep the words, and add a glossary | Rejected. Every reader would still have to learn 52 words |
| Rename by script alone | Tried first, and not enough. It is safe for identifiers, since the compiler checks them. But many old words are also ordinary English (*cut*, *window*, *following*), and a terse comment stays terse |
| Rename the shared identifiers by script, then read and rewrite every file | Chosen |

The names of the pacing rules and of the index's special cases were left alone, because those mechanisms are to be replaced.

## Old and new words

| Old | New | Old | New |
|---|---|---|---|
| abridge | delta-encode | landmark | barrier |
| appetite | match bypass | ledger (of a stream) | publisher table |
| audience | downstream | loan | memory reservation |
| chain | local log | machine (of a log) | state machine |
| chores | housekeeping | outlet | stream sender |
| cohort | replay group | position | offset |
| courier | socket writer | recording | catch-up buffer |
| crowd | join batch | recruit | learner |
| cut | offset vector | reel | replay cache |
| door | front end | register | tenant registry |
| firm | tenant | registry | session table |
| floor | low watermark | rerun | relay replay |
| `Follower` | `Replicator` | roster | membership |
| `Following` | `Follower` | scribe | append queue |
| heir | failover target | seat | channel key |
| inlet | stream writer | shell | runtime |
| intake | upstream | steered | summary synced |
| junction | usage node | strand | sublane |
| kin, kinship | dictionary ids, dictionary | switchboard | flow table |
| tally | usage aggregator | tap | stream receiver |
| ticket | replication id | tie | name binding |
| title | proposal token | undertaker | exit helper |
| vigil | liveness timer | window (of changes) | change batch |
| `Copy` | `ReplicaStorage` | `Host` (of a log) | `LogServices` |
| enlist | add a learner | era | reset count |
| in step | in sync | `News` (message) | `PlacementUpdate` |
| `Offer` (message) | `CopyReport` | `Part` (message) | `Unpair` |
| `Release` (message) | `DiscardCopy` | stand-in (for a holder) | replacement |

## Names that operators see

| Kind | Old | New |
|---|---|---|
| Command | `weir firm` (still accepted) | `weir tenant` |
| Setting | `floor_tick` | `watermark_interval` |
| Setting | `recording_bytes` | `catch_up_buffer_bytes` |
