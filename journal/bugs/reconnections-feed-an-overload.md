# After one pause, a cluster never carried its load again

**How it showed.** Three brokers on two cores carried 3,000 TLS connections and 50,000 events a second with one core. After all three had been paused for 6 s, they fell behind by another second in each second, for as long as the load ran. That repeated in four runs of four.

**Cause.** All clients came back at once. The handshakes and replays made the brokers' output up to 2 s late, although no turn took 200 ms. So clients took their brokers for silent, 20,000 times in 30 s.
Each such client cost further handshakes, a reload of its filters and another replay, from further back each time. The brokers replayed eight events for each live one.
And every session whose change was late kept asking other brokers whether its own had been replaced, on a new connection each time. Handshakes took a third of the brokers' time.

**Fix.** A client doubles its patience with a broker each time that it gives that one up for silence, up to eightfold. That lasts for a minute. And a broker that explains a wait also says whether every stream has just answered it.
If so it would know of a takeover, and the client asks nobody else. With the first change alone, the same run had 4,167 such departures, of which 3,000 were during the pause, and was level 6 s after it. [The study](../self-feeding-overload.md) has the other loads.

**Test.** `Finding.WaitsTwiceAsLongEachTimeThatABrokerWasOnlySlowAndForgetsThatLater`, `Finding.AsksNoOtherBrokerWhileItsOwnIsSlowButInTouch` and `WaitingClients.*`, which counts connections. Each fails without its change.

**Cost.** If a broker freezes within a minute of an earlier silence, its clients notice after 1.4 s and not 0.7. After several silences that is up to 5.6 s. A crash is noticed at once, as before. A broker that is cut off while a change waits may say for two more seconds that it is in touch. Clients of earlier releases behave as they did.

**Found by** a test of the limits, and then a run made to reproduce it.

**Still open** for clients of 0.2.0, which no change to a broker can make patient without slowing every failover. `test_it_does_not_yet_grow_patient` is expected to fail. With today's client in its place, the bug does not show.
