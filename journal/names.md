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

## A newcomer's reading

A reader who had seen none of the code read only the README and `docs/`, wrote down where an event and a change go and which files a new selector
operator would touch, and then checked the answers against the code.

| Question | Result | What changed |
|---|---|---|
| Where does an event go? | Right, with the files | Nothing |
| Where does a change go? | Right, but the page named no file for the client, the relay or the stream, and did not say that a relay sends a fence of its own | The page says both |
| What does a new operator touch? | Right for `matching/filter`. The STOMP gateway also scans selectors, and must know of an operator that contains `AND` | The page names that file |

The reading also found these faults, which were mended:

- *Holder*, *owed*, *alternative*, *form*, *native client* and several more were used without a definition.
- The glossary claimed one meaning for each word, but *entry*, *shape* and *journal* have several, and *fenced* has nothing to do with a *fence*. It now says so. The words themselves remain.
- The README said that nine brokers meet the latency target, and the performance page that four runs of five did. In the latest runs three of five did.
- About thirty sentences had to be read twice, most of them because they leaned on the sentence before ("So may any one machine").

The limits in `promises.md` and the second half of `security.md` are still dense, because they list many special cases.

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

## Names within one part

| Part | Old → new |
|---|---|
| Matching | `Bound` → `Restriction`, `Claim` → `CoverRequest`, `Doubt` → `Recheck`, `Errand` → `KeyedRequest`, `Forest` → `TreeWriter`, `Gate` → `BoundingBox`, `Lane` → `Slot`, `Ledger` → `ChangeTracker`, `Like` → `Hint`, `Names` → `AttributeCache`, `Outline` → `CoarseBounds`, `Readout` → `EventReader`, `Seek` → `KeyLookup`, `Sketch` → `Approximation`, `Variety` → `CardinalityEstimator`, `is_doubtful` → `is_candidate`, `settle` → `fit`, `witness` → `observe` |
| Load generator | `Crew` → `WorkerPool`, `Examiner` → `TranscriptChecker`, `Feeder` → `LoadPublisher`, `Intake` → `DeliveryRecorder`, `Ledger` → `SessionHistory`, `Lulls` → `BackgroundBudget`, `Outline` → `Prefilter`, `Party` → `SessionSet`, `Placement` → `Assignment`, `Seat` → `ConnectionPlan`, `Sheet` → `Chunk`, `Stage` → `RunState`, `StandIn` → `FakeBroker`, `Team` → `ShardGroup`, `Testimony` → `AckReport`, `Watcher` → `LoadSubscriber` |
| Client | `Agenda` → `DirtyChannels`, `Detours` → `ProxyPolicy`, `Finder` → `BrokerFinder`, `Letter` → `Notification`, `Repeats` → `DedupTable`, `Wish` → `Intent`, `patience` → `hedge_delay` |
| Simulator | `Census` → `ClusterReport`, `Desk` → `Session`, `Fabric` → `SimNetwork`, `Fact` → `EventContent`, `Feed` → `PublisherSlot`, `Moment` → `LogicalTime`, `Seat` → `ClientHost`, `Tenure` → `Incarnation`, `mend` → `heal`, `storm` → `fault_burst`, `swamp` → `overload`, `until_whole` → `until_replicated` |

## Names that operators see

| Kind | Old | New |
|---|---|---|
| Command | `weir firm` (still accepted) | `weir tenant` |
| Setting | `floor_tick` | `watermark_interval` |
| Setting | `recording_bytes` | `catch_up_buffer_bytes` |
| Setting | `silence` | `heartbeat_timeout` |
| Setting | `settle` | `failback_delay` |
| Setting | `courier_writes` | `socket_writer_writes` |
| Setting | `most_sessions` | `max_sessions` |
| Setting | `most_publishers` | `max_publishers` |
| Notice | `client_expelled` | `client_dropped` |
| Notice | `client_turned_away` | `client_refused` |
| Notice | `detour_made` | `link_proxied` |
| Notice | `landmark_reached` | `barrier_reached` |
| Notice | `lane_borrowed` | `lane_taken_over` |
| Notice | `matching_cut_short` | `matching_budget_exceeded` |
| Notice | `peer_recalled` | `peer_redialled` |
| Notice | `publisher_held_back` | `publisher_back_pressured` |
| Notice | `reopening_slowed` | `reopening_throttled` |
| Notice | `room_made` | `session_ended_for_room` |
| Notice | `stomp_client_turned_away` | `stomp_client_refused` |
| Notice | `stomp_connection_cut` | `stomp_connection_dropped` |
| Notice | `window_opened_behind` | `change_applied_in_catch_up` |
| Report key | `cut_for_memory` | `dropped_for_memory` |
| Report key | `detours` | `proxied_links` |
| Report key | `dropped_for_garbage` | `dropped_for_bad_input` |
| Report key | `dropped_for_silence` | `dropped_for_timeout` |
| Report key | `forwarded_clients` | `proxied_clients` |
| Report key | `newcomers` | `pending_connections` |
| Report key | `newcomers_evicted` | `pending_connections_evicted` |
| Report key | `news` | `recent_notices` |
| Report key | `publishers_slowed` | `publishers_throttled` |
| Report key | `settled` | `in_sync` |
| Report key | `shell` | `runtime` |
| Report key | `turned_away` | `refused` |
| Metric | `weir_connections_turned_away_total` | `weir_connections_refused_total` |
| Metric | `weir_detours` | `weir_proxied_links` |
| Metric | `weir_forwarded_clients` | `weir_proxied_clients` |
| Metric | `weir_log_settled` | `weir_log_in_sync` |
| Metric | `weir_newcomers` | `weir_pending_connections` |
| Metric | `weir_newcomers_evicted_total` | `weir_pending_connections_evicted_total` |
| Metric | `weir_publishers_slowed_total` | `weir_publishers_throttled_total` |
| Metric | `weir_stomp_cut_for_memory_total` | `weir_stomp_dropped_for_memory_total` |
| Metric | `weir_stomp_turned_away_total` | `weir_stomp_connections_refused_total` |
| Key of `weir status` and `weir top` | `sound_logs` | `logs_in_sync` |
| Key of `weir top` | `news` | `notices` |
| Path | `/api/pulse` | `/api/overview` |
