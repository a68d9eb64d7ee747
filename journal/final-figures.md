# The figures of 0.4.0

**Status: record.** These are all the runs behind [the performance page](../docs/performance.md), in the order in which they ran, by [its method](../docs/performance.md#method).

Each line has the commit, the load and the seed. 692bf544 is 0.3.0, and 987e097a is the baseline. Times are in ms, and `!` marks a figure that missed its target. `worst` is the p99 of the worst second, and
`change` is the p99 of a change. `cores` is the brokers' processor time, `gen` is the generator's, and `stolen` is the cores that the host withheld. `up` is the seconds that the cluster took to start.
Each section ran on a fresh virtual machine, so only runs of one section can be compared.

The other commits are 0.4.0 while its last fixes were made. a421a258 and 7397b4e3 have the same brokers. In 33bf647e relays run no patterns by default, and the replays of a takeover may merge. 9a88ce08 adds a fix to the watches of etcd.
The shapes, the random loads, `idle`, `light`, the run without TLS and the first four families were not run again after those changes.

## Tidewater, in turn with 0.3.0

```
692bf544 idle #365142: p50 1.4 p99 2.9 worst 3.5 longest 5.3 change 7.3 cores 1.7! gen 0.2 fanout 2.3 up 3.0 stolen 0.0
692bf544 light #365142: p50 10.0! p99 21.5! worst 24.1 longest 41.8 change 34.5 cores 0.5 gen 0.3 fanout 6.2 up 3.3 stolen 0.0
692bf544 nine #365142: p50 9.2! p99 29.7 worst 41.0! longest 78.2 change 75.8! cores 14.5! gen 6.0 fanout 21.9 up 2.9 stolen 0.2
692bf544 three #365142: p50 12.0 p99 38.9 worst 50.2! longest 91.5 change 104! cores 8.8! gen 5.1 fanout 21.9 up 3.1 stolen 0.1
692bf544 killed #365142: p50 12.3 p99 49.2 worst 143 longest 233! change 184 cores 15.1 gen 6.4 fanout 21.9 up 3.0 stolen 0.8
a421a258 idle #365142: p50 1.4 p99 2.8 worst 3.4 longest 5.9 change 6.7 cores 1.7! gen 0.2 fanout 2.3 up 3.0 stolen 0.0
a421a258 light #365142: p50 1.5 p99 3.7 worst 6.0 longest 9.7 change 4.7 cores 0.9 gen 0.4 fanout 6.2 up 3.3 stolen 0.0
a421a258 nine #365142: p50 9.7! p99 31.7 worst 47.1! longest 109 change 117! cores 12.8! gen 5.9 fanout 21.9 up 3.2 stolen 0.4
a421a258 three #365142: p50 14.8 p99 47.1 worst 62.5! longest 151 change 328! cores 7.3 gen 4.6 fanout 21.9 up 3.2 stolen 0.0
a421a258 killed #365142: p50 9.0 p99 26.6 worst 92.2 longest 192! change 111 cores 12.0 gen 5.5 fanout 21.9 up 3.0 stolen 0.0
692bf544 idle #4477: p50 1.4 p99 2.9 worst 4.0 longest 8.2 change 7.4 cores 1.7! gen 0.2 fanout 2.2 up 2.9 stolen 0.0
692bf544 light #4477: p50 9.5! p99 20.5! worst 24.1 longest 34.6 change 27.1 cores 0.5 gen 0.3 fanout 5.6 up 3.1 stolen 0.0
692bf544 nine #4477: p50 11.5! p99 47.1 worst 71.7! longest 111 change 139! cores 14.6! gen 5.9 fanout 22.1 up 3.0 stolen 1.3
692bf544 three #4477: p50 12.3 p99 41.0 worst 54.3! longest 90.0 change 117! cores 8.8! gen 5.1 fanout 22.1 up 3.1 stolen 0.1
692bf544 killed #4477: p50 9.0 p99 36.9 worst 106 longest 190! change 135 cores 14.1 gen 5.8 fanout 22.1 up 3.1 stolen 0.0
a421a258 idle #4477: p50 1.4 p99 2.8 worst 6.0 longest 15.6 change 5.8 cores 1.7! gen 0.2 fanout 2.2 up 3.1 stolen 0.0
a421a258 light #4477: p50 1.3 p99 4.0 worst 71.7 longest 74.1 change 7.4 cores 0.9 gen 0.4 fanout 5.6 up 3.1 stolen 0.0
a421a258 nine #4477: p50 10.0! p99 35.8 worst 71.7! longest 137 change 123! cores 13.4! gen 5.9 fanout 22.1 up 3.1 stolen 0.5
a421a258 three #4477: p50 15.6 p99 46.1 worst 90.1! longest 139 change 352! cores 7.4 gen 4.7 fanout 22.1 up 3.3 stolen 0.0
a421a258 killed #4477: p50 10.0 p99 36.9 worst 127 longest 216! change 160 cores 12.8 gen 5.9 fanout 22.1 up 3.0 stolen 0.3
692bf544 idle #430494: p50 1.5! p99 2.9 worst 3.5 longest 9.5 change 7.8 cores 1.8! gen 0.3 fanout 2.2 up 3.0 stolen 0.0
692bf544 light #430494: p50 9.7! p99 20.5! worst 22.0 longest 32.9 change 28.7 cores 0.5 gen 0.3 fanout 5.6 up 3.2 stolen 0.0
692bf544 nine #430494: p50 9.0! p99 28.7 worst 39.9! longest 71.5 change 79.9! cores 14.7! gen 5.9 fanout 20.9 up 3.0 stolen 0.1
692bf544 three #430494: p50 11.0 p99 34.8 worst 42.0! longest 69.1 change 92.2! cores 8.4! gen 4.8 fanout 20.9 up 3.2 stolen 0.0
692bf544 killed #430494: p50 9.5 p99 33.8 worst 131 longest 225! change 119 cores 13.9 gen 6.0 fanout 20.9 up 3.2 stolen 0.0
a421a258 idle #430494: p50 1.3 p99 2.6 worst 4.1 longest 8.9 change 5.8 cores 1.7! gen 0.2 fanout 2.2 up 3.0 stolen 0.0
a421a258 light #430494: p50 1.4 p99 3.6 worst 7.0 longest 13.6 change 5.4 cores 0.9 gen 0.4 fanout 5.6 up 3.2 stolen 0.0
a421a258 nine #430494: p50 8.2! p99 22.5 worst 35.8! longest 87.4 change 84.0! cores 11.5! gen 5.4 fanout 20.9 up 2.8 stolen 0.0
a421a258 three #430494: p50 12.0 p99 31.2 worst 39.9! longest 86.7 change 229! cores 6.8 gen 4.4 fanout 20.9 up 3.2 stolen 0.0
a421a258 killed #430494: p50 8.7 p99 25.6 worst 77.8 longest 162! change 106 cores 11.4 gen 5.2 fanout 20.9 up 3.2 stolen 0.0
```

Changes on three brokers took 2.5 to 3.2 times as long as with 0.3.0, in every pair and with nothing withheld. The worst second of `light` was 72 ms in one run. Neither was traced.

## In turn with the baseline, and the single runs

The baseline has no Makefile. It was built with `cmake -G Ninja -B build`, whose default there is `-O2`, and the same script drove it. Its generator took 8.0 cores, which may be all that it can use, so some of its latency may be the generator's.

```
987e097a nine insecure #538701: p50 67.6! p99 377 worst 770! longest 1111 change 999! cores 9.3! gen 8.0 fanout 21.5 up 2.0 stolen 0.3
a421a258 nine insecure #538701: p50 10.5! p99 42.0 worst 90.1! longest 153 change 129! cores 11.1! gen 4.6 fanout 21.5 up 2.9 stolen 2.2
a421a258 eighty #966928: p50 41.0 p99 377! worst 623! longest 732 change 672 cores 19.7 gen 4.2 fanout 22.1 up 4.2 stolen 2.4
a421a258 connections #969028: not finished after 140 s
a421a258 double #471159: p50 38.9 p99 1409 worst 1671! longest 2007 change 2032! cores 12.9 gen 6.3 fanout 21.3 up 3.2 stolen 2.3
a421a258 frozen #204149: p50 14.1 p99 287 worst 688 longest 802! change 721 cores 13.4 gen 6.0 fanout 22.3 up 3.0 stolen 1.4
a421a258 site #148680: p50 32.8 p99 10224 worst 12845 longest 13575! change 12321 cores 8.6 gen 3.1 fanout 11.9 up 3.0 stolen 4.5
a421a258 thousand #494557: p50 55.3 p99 139! worst 172 longest 224 change 295 cores 20.1 gen 0.5 fanout 1.4 up 56.4! stolen 3.4
987e097a nine insecure #753823: p50 106! p99 737 worst 885! longest 1241 change 1540! cores 9.2! gen 8.0 fanout 22.0 up 3.2 stolen 0.1
a421a258 nine insecure #753823: p50 9.7! p99 33.8 worst 84.0! longest 118 change 109! cores 11.1! gen 4.8 fanout 22.0 up 3.1 stolen 1.3
a421a258 shape-gauges #61359: p50 10.8 p99 56.3! worst 75.8! longest 141 change 184! cores 11.3 gen 5.3 fanout 14.4 up 3.3 stolen 0.5
a421a258 shape-payments #247544: p50 15.4 p99 67.6! worst 84.0! longest 155 change 229! cores 12.1 gen 5.8 fanout 18.0 up 3.2 stolen 1.9
a421a258 shape-telemetry #860746: p50 16.4 p99 147! worst 184! longest 297 change 434! cores 14.9 gen 5.0 fanout 3.7 up 3.1 stolen 1.0
a421a258 shape-rides #511016: p50 9.0 p99 25.1! worst 33.8 longest 83.7 change 100! cores 8.8 gen 4.5 fanout 18.3 up 3.3 stolen 0.0
a421a258 shape-logs #461930: p50 9.2 p99 31.2! worst 41.0 longest 85.1 change 119! cores 10.3 gen 4.5 fanout 7.1 up 3.0 stolen 0.0
a421a258 shape-listings #913352: p50 10.2 p99 84.0! worst 100! longest 185 change 229! cores 13.6 gen 6.1 fanout 22.1 up 3.0 stolen 0.0
a421a258 shape-adverts #589612: p50 12.0 p99 115! worst 152! longest 270 change 434! cores 15.7 gen 6.1 fanout 13.8 up 3.2 stolen 0.0
987e097a nine insecure #160846: p50 27.1! p99 184 worst 287! longest 531 change 451! cores 9.4! gen 7.9 fanout 22.0 up 2.3 stolen 0.0
a421a258 nine insecure #160846: p50 7.8! p99 18.4 worst 28.7! longest 62.4 change 63.5! cores 9.5! gen 4.2 fanout 22.0 up 3.1 stolen 0.0
a421a258 random-1 #750149: p50 10.0 p99 44.0! worst 60.4! longest 135 change 129! cores 13.6 gen 5.8 fanout 24.0 up 3.3 stolen 0.0
a421a258 random-2 #482138: p50 4325 p99 13894! worst 17653! longest 17653 change 12059! cores 17.0 gen 3.2 fanout 20.4 up 3.1 stolen 0.0
a421a258 random-3 #274603: p50 9961 p99 15466! worst 15574! longest 15574 change 1573! cores 14.4 gen 3.5 fanout 20.3 up 3.0 stolen 0.0
a421a258 random-4 #86372: p50 17.9 p99 156! worst 197! longest 284 change 426! cores 16.7 gen 6.6 fanout 15.3 up 3.2 stolen 0.1
a421a258 random-5 #214197: p50 10.8 p99 42.0! worst 58.4! longest 117 change 147! cores 14.7 gen 7.1 fanout 15.9 up 3.1 stolen 0.0
```

The host withheld 1.4 to 4.5 cores during the first group of runs, from `eighty` to `thousand`. `connections` ran among them, but prints no figure when it is stopped, and its deliveries were then not checked.
An earlier run of `site` on a quiet host [had a longest delivery of 956 ms](loads-of-industries.md#the-existing-loads-at-4434ec24). The two random loads that fell 15 s behind had a quiet host, so those misses are Weir's own.

## Four families, in turn with 0.3.0

```
692bf544 family-thresholds #173679: not finished after 140 s
692bf544 family-allowlists #173679: p50 7.9 p99 127! worst 172! longest 211 change 279! cores 18.9 gen 2.8 fanout 6.3 up 3.3 stolen 0.1
692bf544 family-boxes #173679: p50 15.1 p99 193! worst 233! longest 265 change 336! cores 20.7 gen 2.6 fanout 6.1 up 3.1 stolen 0.2
692bf544 family-facets #173679: p50 10.0 p99 98.3! worst 147! longest 170 change 250! cores 19.4 gen 3.1 fanout 6.0 up 3.0 stolen 0.0
7397b4e3 family-thresholds #173679: p50 10.0 p99 22.5 worst 27.6 longest 54.9 change 77.8 cores 9.3 gen 2.3 fanout 6.1 up 3.2 stolen 0.0
7397b4e3 family-allowlists #173679: p50 8.4 p99 15.1 worst 18.4 longest 39.8 change 69.6 cores 7.4 gen 2.2 fanout 6.3 up 3.2 stolen 0.0
7397b4e3 family-boxes #173679: p50 13.1 p99 41.0! worst 55.3! longest 108 change 127! cores 11.4 gen 2.4 fanout 6.1 up 3.2 stolen 0.0
7397b4e3 family-facets #173679: p50 9.5 p99 23.0 worst 29.7 longest 72.7 change 84.0 cores 9.0 gen 2.6 fanout 6.0 up 3.4 stolen 0.0
692bf544 family-thresholds #242863: not finished after 140 s
692bf544 family-allowlists #242863: p50 8.7 p99 139! worst 176! longest 201 change 295! cores 19.2 gen 2.8 fanout 6.4 up 3.0 stolen 0.2
692bf544 family-boxes #242863: p50 22.0 p99 303! worst 393! longest 416 change 385! cores 21.0 gen 2.5 fanout 6.1 up 3.1 stolen 0.6
692bf544 family-facets #242863: p50 9.5 p99 123! worst 197! longest 220 change 258! cores 19.1 gen 3.0 fanout 6.0 up 3.1 stolen 0.0
7397b4e3 family-thresholds #242863: p50 9.5 p99 20.5 worst 26.1 longest 53.9 change 71.7 cores 8.6 gen 2.2 fanout 6.0 up 3.2 stolen 0.0
7397b4e3 family-allowlists #242863: p50 8.4 p99 14.8 worst 17.4 longest 38.5 change 67.6 cores 7.5 gen 2.2 fanout 6.4 up 3.2 stolen 0.0
7397b4e3 family-boxes #242863: p50 12.8 p99 39.9! worst 104! longest 198 change 129! cores 11.3 gen 2.3 fanout 6.1 up 3.3 stolen 0.0
7397b4e3 family-facets #242863: p50 9.5 p99 25.6! worst 34.8 longest 71.2 change 92.2 cores 9.2 gen 2.5 fanout 6.0 up 3.2 stolen 0.0
692bf544 family-thresholds #296175: not finished after 140 s
692bf544 family-allowlists #296175: p50 7.6 p99 117! worst 160! longest 189 change 254! cores 18.7 gen 2.8 fanout 6.4 up 3.0 stolen 0.0
692bf544 family-boxes #296175: p50 9.2 p99 135! worst 213! longest 245 change 311! cores 19.7 gen 2.7 fanout 6.1 up 3.2 stolen 0.0
692bf544 family-facets #296175: p50 9.0 p99 92.2! worst 147! longest 167 change 229! cores 19.2 gen 3.1 fanout 6.0 up 3.0 stolen 0.0
7397b4e3 family-thresholds #296175: p50 10.0 p99 22.5 worst 29.7 longest 56.7 change 75.8 cores 9.0 gen 2.3 fanout 6.0 up 3.3 stolen 0.0
7397b4e3 family-allowlists #296175: p50 8.4 p99 15.4 worst 18.4 longest 42.0 change 73.7 cores 7.6 gen 2.2 fanout 6.4 up 3.1 stolen 0.0
7397b4e3 family-boxes #296175: p50 11.5 p99 33.8! worst 44.0 longest 86.7 change 111! cores 10.5 gen 2.2 fanout 6.1 up 3.2 stolen 0.0
7397b4e3 family-facets #296175: p50 9.0 p99 22.0 worst 27.6 longest 66.5 change 79.9 cores 8.5 gen 2.4 fanout 6.0 up 3.0 stolen 0.0
```

## The other families, and second runs at a later commit

To save time, a run of these families was stopped after 60 s. So 0.3.0 is only shown to need longer than that for a load of 20 s, loading and checking included.

The six loads that had met the busy host ran once more, because the handling of takeovers had changed since. So did `nine`, `three` and `killed`. The page gives these runs beside the first ones, and not in their place.

```
692bf544 family-keywords #285158: not finished after 60 s
692bf544 family-clauses #285158: not finished after 60 s
692bf544 family-scores #285158: not finished after 60 s
692bf544 family-topics #285158: p50 7.8 p99 33.8! worst 111! longest 135 change 61.4 cores 12.6 gen 2.7 fanout 5.6 up 3.1 stolen 1.9
33bf647e family-keywords #285158: p50 12.0 p99 31.7! worst 45.1 longest 93.8 change 92.2 cores 8.4 gen 2.5 fanout 5.7 up 3.5 stolen 2.4
33bf647e family-clauses #285158: p50 14.8 p99 45.1! worst 64.5! longest 130 change 152! cores 11.6 gen 2.4 fanout 5.5 up 3.0 stolen 1.4
33bf647e family-scores #285158: p50 8.1 p99 13.8 worst 16.1 longest 34.8 change 45.1 cores 6.9 gen 2.3 fanout 5.9 up 3.2 stolen 0.2
33bf647e family-topics #285158: p50 9.2 p99 21.0 worst 27.6 longest 58.0 change 69.6 cores 8.0 gen 2.2 fanout 5.6 up 3.1 stolen 0.0
33bf647e connections #855150: p50 119 p99 319! worst 410 longest 860 change 1180 cores 13.3 gen 10.5 fanout 24.6 up 3.0 stolen 0.0
33bf647e frozen #208796: p50 8.4 p99 44.0 worst 606 longest 682 change 508 cores 11.3 gen 5.2 fanout 21.8 up 3.0 stolen 0.0
33bf647e site #526387: p50 8.4 p99 7995 worst 9437 longest 10245! change 8913 cores 6.8 gen 2.6 fanout 12.4 up 3.0 stolen 0.0
692bf544 family-keywords #121142: not finished after 60 s
692bf544 family-clauses #121142: not finished after 60 s
692bf544 family-scores #121142: not finished after 60 s
692bf544 family-topics #121142: p50 6.3 p99 18.9 worst 60.4! longest 91.7 change 38.9 cores 12.4 gen 2.7 fanout 5.6 up 3.2 stolen 0.1
33bf647e family-keywords #121142: p50 8.4 p99 16.9 worst 21.5 longest 46.6 change 55.3 cores 7.4 gen 2.3 fanout 5.8 up 3.0 stolen 0.0
33bf647e family-clauses #121142: p50 11.3 p99 30.7! worst 39.9 longest 87.7 change 111! cores 10.3 gen 2.2 fanout 5.5 up 3.2 stolen 0.0
33bf647e family-scores #121142: p50 7.8 p99 13.6 worst 15.4 longest 29.2 change 47.1 cores 6.4 gen 2.2 fanout 5.9 up 3.2 stolen 0.0
33bf647e family-topics #121142: p50 9.2 p99 27.6! worst 67.6! longest 93.7 change 86.0 cores 8.4 gen 2.3 fanout 5.6 up 3.2 stolen 0.0
33bf647e nine #408353: p50 8.7! p99 25.1 worst 31.2! longest 86.0 change 90.1! cores 12.1! gen 5.6 fanout 22.3 up 3.1 stolen 0.0
33bf647e three #874540: p50 16.9 p99 43.0 worst 52.2! longest 133 change 377! cores 7.6 gen 4.7 fanout 22.8 up 3.1 stolen 0.0
33bf647e killed #56396: p50 9.0 p99 28.7 worst 135 longest 209! change 119 cores 12.1 gen 5.6 fanout 21.5 up 2.9 stolen 0.0
692bf544 family-keywords #400774: not finished after 60 s
692bf544 family-clauses #400774: not finished after 60 s
692bf544 family-scores #400774: not finished after 60 s
692bf544 family-topics #400774: p50 6.4 p99 18.9 worst 94.2! longest 117 change 38.9 cores 12.9 gen 2.7 fanout 5.6 up 3.3 stolen 0.1
33bf647e family-keywords #400774: p50 8.4 p99 16.9 worst 21.0 longest 46.8 change 55.3 cores 7.5 gen 2.3 fanout 5.7 up 3.2 stolen 0.0
33bf647e family-clauses #400774: p50 12.5 p99 36.9! worst 47.1 longest 101 change 127! cores 11.1 gen 2.4 fanout 5.5 up 3.1 stolen 0.0
33bf647e family-scores #400774: p50 7.9 p99 13.3 worst 15.1 longest 27.0 change 44.0 cores 6.2 gen 2.2 fanout 5.9 up 3.1 stolen 0.0
33bf647e family-topics #400774: p50 9.5 p99 29.7! worst 96.3! longest 139 change 90.1 cores 8.4 gen 2.3 fanout 5.6 up 3.3 stolen 0.0
33bf647e eighty #82231: p50 31.2 p99 193! worst 328! longest 413 change 434 cores 20.5 gen 4.4 fanout 22.1 up 3.5 stolen 0.2
33bf647e double #135234: p50 14.6 p99 28.2 worst 32.8! longest 79.3 change 111! cores 14.6 gen 7.5 fanout 23.2 up 3.4 stolen 0.1
33bf647e thousand #828430: p50 17.9 p99 86.0! worst 119 longest 170 change 188 cores 18.3 gen 0.5 fanout 1.5 up 25.5 stolen 0.1
```

## A frozen site, in turn with 0.3.0

*Wrong guess:* that the first 13.6 s of `site` were the host's doing. With nothing withheld it took 10.2 s, while the brokers used only 6.8 cores. So it was timed against 0.3.0, with a limit of 60 s. The host withheld much from both.

```
692bf544 site #889493: p50 15.1 p99 672 worst 1049 longest 1146! change 819 cores 8.5 gen 3.2 fanout 11.5 up 3.0 stolen 4.9
9a88ce08 site #889493: p50 25.6 p99 9699 worst 12583 longest 13070! change 11796 cores 7.1 gen 2.6 fanout 11.5 up 3.1 stolen 6.4
692bf544 site #565809: p50 20.5 p99 623 worst 1081 longest 1436! change 967 cores 7.9 gen 3.1 fanout 11.5 up 3.3 stolen 7.3
9a88ce08 site #565809: p50 30.7 p99 9175 worst 10748 longest 11043! change 11272 cores 7.0 gen 2.6 fanout 11.5 up 3.1 stolen 6.3
692bf544 site #922871: p50 20.0 p99 770 worst 1737 longest 2105! change 1278 cores 8.1 gen 3.1 fanout 11.6 up 3.1 stolen 6.8
9a88ce08 site #922871: p50 35.8 p99 9437 worst 10748 longest 11203! change 11272 cores 7.2 gen 2.5 fanout 11.6 up 3.3 stolen 6.2
```

**This is a regression,** in every pair, and it was not traced. The suspect is the rule that [an edge borrows no index when a whole site is lost](a-lost-site.md), which was chosen on 80 machines. On nine brokers
each surviving edge has far more filters to load.

That suspect was wrong. [The cause](a-frozen-site.md) was in the client, and is fixed.
