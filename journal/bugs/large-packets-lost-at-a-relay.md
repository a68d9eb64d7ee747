# A relay that got no events kept its children

**How it showed.** One broker's network lost large packets, as with a wrong MTU. Subscribers at the healthy brokers that it
relayed for got nothing for as long as that lasted.

**Cause.** A child left its relay only when their link failed. A relay with nothing to pass on sends only heartbeats, which are
small. Every detour to that relay ends in the same bad network.

**Fix.** `RelayWatch` judges each stream's progress. After two heartbeat time-outs of quiet, the child sends a fence. If two more
go by, it asks the stream's primary for a fence directly. If the primary answers and the relay still does not, the relay is passed
over for 30 s, and for twice as long each further time, up to 16 minutes. Asking the primary keeps children from going round all
the relays while a whole site is away. A replay of which the relay sends nothing for six time-outs turns to the primary.

**Test.** `StarvedRelay`, `AReplayLeavesARelayThatPassesFencesButCannotFetch` and
`ARelayIsNotBlamedForAStreamThatIsQuietOrOutOfReach` in `tests/sim/stories/stalled_flows_test.cpp`.

**Cost.** An edge with a quiet stream sends a fence about every 1.5 s, and each primary checks with its backup for it. While a
stream is out of reach, every edge dials its primary. Each return to a relay that is still faulty delays deliveries by about 4 s.
No message has changed.

**Found by** the independent review of `6f17164`.
