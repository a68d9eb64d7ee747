# Getting through a burst

**Status: partly replaced.** A broker that is short of processor time sends larger batches, and lets filter changes wait up
to 150 ms so that events go first. That stands, but [hops.md](hops.md) replaced the two on-off conditions that trigger it.

**Decision.** A broker watches how late it wakes and how long it works. If it often queues for a processor it is *crowded*,
and all its rests are half as long again. If it has been short of time in the last few milliseconds it is *strained*: rests
grow by half once more, and for up to 150 ms **events go first**, while changes of filter, summary sweeps, snapshots and the
removal of old filters wait. It earns that right at half the speed of the clock, so under lasting overload nothing starves.

[Later](hops.md), crowding became a matter of degree, and only a broker's own work makes it put things off.

## The problem

The worst second is always one with the 100 ms burst at three times the rate. The one run that showed the way had the changes
turned off: 80 brokers then had a worst second of 21.5 ms, against 47 to 115 with them. Changes are a third of the work, and
nobody's limit on them is as tight. They also gain nothing by going first, since each waits for a fence that travels behind
the same events.

## Options

All at full load; every run is in `bench/results/exploring.txt`. The machine's own noise is as large as most of these effects,
so only runs from one sitting are set side by side.

| Option | Worst second, ms | Change p99 | |
|---|---|---|---|
| 80 brokers, no notion of strain | 86 | 115 | Single runs |
| Strain at 55% | 27, 27 | 70, 76 | |
| Longer rests under strain, but nothing put off | 31 | 58 | So most of the gain is the rests. Putting off adds a few ms, and costs changes 15 |
| 80 brokers, strain only | 90 to 104 | 135 to 152 | Three runs each, on a slower day |
| The same with slower paces set by hand | 41 to 61 | 88 to 109 | Hence "crowded" |
| Crowded and strained | 34 to 52 | 86 to 102 | Another sitting |
| **The same, with strain coming sooner when crowded** | 30 to 38 | 88 to 121 | |
| 9 brokers, no strain; at 85%; at 70% | 42; 36; 29 to 36 | 80; 102; 152 | Here the changes pay for it |

Slower defaults for everyone would have cost a broker with a processor to itself about 2 ms for nothing.

## Wrong guesses

- **That one threshold would do.** At 60%, nine brokers put things off for a third of the time, which is all that they may, and had
  nothing in hand when the burst came. Queueing now counts four times as much as work.
- **That a primary should flush at once, and brokers with streams keep their pace under strain.** It took 0.5 to 2 ms off the
  median and added 10 to the worst second.
- **That slowing down when woken late was useless**, as [an earlier trial](cpu.md) found. It was hidden then by work that no
  batching could save, and by a generator whose own threads were full.
- **That the compiler had a tenth to give.** Profile-guided and link-time optimisation together saved 0 to 4% of the cores.
- The first version let a snapshot's draft be put off before its first part was written, so that entries got in ahead of it.
  The simulator, which now strains every broker for a fifth of each second, failed 23 of the first 320 seeds.

## What is left

Changes wait about 100 ms in a burst, against a limit of 50. Ordinary seconds are at 17 ms on 9 brokers and 22 on 80, most
of it rests, so a burst has little room. The next things to try are matching and dispatch on several threads of one edge, and
relays whose beats are in step, so that an edge need not wait again. [Neither was the answer](hops.md#wrong-guesses).
