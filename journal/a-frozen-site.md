# A frozen site

**Status: stands.** It narrows one rule of [the mass return](mass-return.md#the-rules).

**Decision.** Brokers that a client dials within two seconds of losing one to silence do not count as busy when they fail to answer.

## The problem

With a site frozen on nine brokers, the longest delivery took [10 to 14 s](final-figures.md#a-frozen-site-in-turn-with-030), against 1.1 to 2.1 s in 0.3.0. The logs showed every log taken over within 0.3 s of the first silence,
and no session catching up until 6.3 s after it.

A client that loses its broker dials that broker's neighbours first. A frozen process's host still accepts connections. Two such links without a Welcome were taken for busy brokers, so no other was dialled for six seconds.

## Options

| Change | Longest delivery, s | Runs |
|---|--:|---|
| An edge borrows an index if that at most triples its feed ([the patch](../experiments/borrowing-by-share.patch)) | 11.4, 14.2 and 24.8, against 19.7, 10.7 and 10.3 | Three pairs in turn. The host withheld 2 to 13 cores |
| An edge always borrows | 10.4 | One |
| The load generator and client of 0.3.0, with the new brokers | 2.7 | One of 12 s |
| **The decision** | 1.1 | One of 12 s, and the three pairs below |

**The wrong guess** was that edges were slow because they [borrowed no index](a-lost-site.md). The logs would have shown otherwise before it was built, and changing the client alone settled it.

The two builds of each pair ran at the same time, on 16 cores each, and changed halves for the second pair.

```
after  site #88101: p50 12.0 p99 836 worst 1933 longest 2639! change 1409 cores 7.4 gen 3.1 fanout 11.6 up 3.0 stolen 0.0
before site #88101: p50 14.6 p99 8913 worst 10486 longest 12181! change 10224 cores 7.8 gen 2.9 fanout 11.6 up 3.1 stolen 0.0
after  site #88102: p50 12.0 p99 705 worst 1081 longest 1315! change 1016 cores 8.1 gen 3.4 fanout 11.3 up 3.2 stolen 0.0
before site #88102: p50 15.9 p99 9175 worst 10748 longest 11191! change 10748 cores 7.7 gen 2.9 fanout 11.3 up 3.1 stolen 0.0
after  site #88103: p50 12.3 p99 721 worst 1081 longest 1300! change 1081 cores 7.6 gen 3.2 fanout 11.0 up 3.2 stolen 0.0
before site #88103: p50 14.6 p99 8651 worst 10224 longest 10747! change 9961 cores 7.9 gen 3.0 fanout 11.0 up 3.1 stolen 0.0
```

In the simulator, `AClientSearchesBeyondASiteWhoseBrokersAreAllFrozen` takes 7.2 s without the change, and under 3 s with it.

## What it costs

Clients that take a busy broker for dead now dial further brokers as those of 0.3.0 did, until their first slow Welcome. If all nine brokers are frozen, a client dials nine times in the first 6 s, where it dialled twice.
With 800 clients and a stopped broker, a second reader counted about as many dials as before: 447 to 484 against 446 to 564.

With 30,000 connections it costs nothing that three pairs could show. These are `ccb5bbd2` and `1b72bd73` in turn, on a quiet machine of 32 cores:

```
before connections #710301: p50 418 p99 13631! worst 16777 longest 20580 change 20972 cores 14.2 gen 9.4 fanout 23.7 up 3.3 stolen 0.5
after  connections #710301: p50 156 p99 524! worst 655 longest 1389 change 1933 cores 13.0 gen 10.0 fanout 23.8 up 3.3 stolen 0.8
before connections #710302: p50 139 p99 426! worst 557 longest 1145 change 1606 cores 13.3 gen 10.3 fanout 25.0 up 3.0 stolen 0.0
after  connections #710302: p50 135 p99 369! worst 475 longest 1109 change 1475 cores 13.4 gen 10.5 fanout 25.0 up 3.4 stolen 0.0
before connections #710303: p50 117 p99 295! worst 401 longest 905 change 1212 cores 13.4 gen 10.5 fanout 21.6 up 3.2 stolen 0.0
after  connections #710303: p50 106 p99 270! worst 344 longest 800 change 1032 cores 13.3 gen 10.6 fanout 21.6 up 3.3 stolen 0.0
```

On all 32 cores, `2b671bb9` and 0.3.0 took turns on the seeds 642201 to 642203. The longest delivery after a frozen site was 1,497, 923 and 1,009 ms, against 929 to 1,138. After one frozen broker
it was 655, 715 and 676 ms, against 781 to 884. Only that column was kept. The target of 1 s is still missed.
