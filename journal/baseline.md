# The baseline

**Status: a record of measurements at commit `987e097`.** It gives the speed of the first version that worked, against which
later versions were compared.

Commit `987e097`, tagged `baseline`, is the first that did the job from start to finish. It passed the referee with no
faults, and with every fault on seeds 1 and 2. A reference trace at `--scale 0.1` on 9 brokers gave nothing wrong with all
3,000 sessions audited, and summaries kept 1,791,737 events off links while 1,874,662 were forwarded.

On a quiet machine with 32 hardware threads, three runs of 10 s each (`bench/results/one-machine.tsv`), in milliseconds:

| | p50 | p99 | Worst second | Change p99 | Broker cores |
|---|---|---|---|---|---|
| 9 brokers, a tenth of the load | 2.6-3.1 | 9-18 | 51-66 | 31-40 | 3.7-4.0 |
| 9 brokers, 2M filters, half the rates | 7.2-8.7 | 52-70 | 80-106 | 100-143 | 9.5-9.6 |
| 80 brokers, 2M filters, half the rates | 33-43 | 287-688 | 360-1,081 | 492-1,343 | 22-23 |

It is a yardstick for speed only. The simulator later found that it could lose an acknowledged event
([bugs-found-by-simulation.md](bugs-found-by-simulation.md)).
