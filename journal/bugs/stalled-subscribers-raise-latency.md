# Stalled subscribers raise the others' latency

**How it showed.** In [one run](../costly-tenants.md#at-full-size), one stalled subscriber in a hundred raised the others' p50 from 9.5 to 16.4 ms.

**Cause.** None was found. `bench/load/run nine --tenants 400 --bursts 0 --seconds 8` ran on an idle virtual machine of 32 cores, with and without `--scenario slow --scenario-at 0.2`.
A control gave those subscribers their own connections too, but never stalled them.

| | p50, ms | p99, ms |
|---|---|---|
| No such subscribers | 9.7, 8.7, 9.5, 8.7, 10.8, 12.3 | 21.0, 18.4, 18.4, 18.4, 22.0, 27.1 |
| Their own connections | 11.5, 9.2, 9.0 | 23.6, 21.0, 18.9 |
| Stalled | 8.7, 9.7, 14.1 | 20.0, 22.5, 27.1 |

The medians of p50 agree within 0.5 ms. During the third stalled run, the machine waited most for its host. The earlier guess, that more connections lengthen the rounds, does not hold either.

**Fix.** None. Three runs cannot rule out a few milliseconds at p99, and they end before the stalled subscribers catch up.

**Test.** None, since tests assert no speed.

**Found by** a review of the documents and the journal.
