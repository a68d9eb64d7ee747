# An overload that feeds itself

**Status: stands.** A cluster that carried a load before a pause carries it again afterwards, unaided.

**Problem.** Several runs had never recovered, or never finished: [random seed 760001](cliffs.md#an-overload-that-feeds-itself), seed 503979, `listings`, [30,000 connections](sockets-on-workers.md), and
[19 brokers on four cores](checking-the-index-and-positions.md). Each was put down to too few cores, which nobody had shown.

## Method

Each load was scaled to keep the brokers' few cores between half and four fifths busy, with TLS and without bursts. After 8 s every broker was paused for 6 s. The generator had cores of its own, but the machine was busy with other work.
`bench/load/recovery --faults pause --broker-cores N` does the same, except that its generator may use any core. The table has the seconds from the pause's end until deliveries were level again, to the nearest four, for each run. No run that finished had a wrong delivery.

| Load | Brokers, cores | Before | With patience | With both changes |
|---|---|--:|--:|--:|
| Tidewater at 0.1, 3,000 connections | 3, 2 | Never, 4 times | 8 | |
| Tidewater at 0.04, 4,000 connections | 3, 1 | Never. It was behind even before the pause | 12, 32, and never 4 times | 12, 20, about 32 |
| Seed 760001 at 0.15 | 3, 2 | 16 | 16 | |
| Seed 503979 at 0.1 | 3, 2 | 12 | 16, 16 | |
| `listings` at 0.08 | 9, 3 | | 8 | |
| Tidewater at 0.08 | 18, 3 | | 8 | |

"Never" means that the brokers were still falling behind when the load ended, 10 to 70 s after the pause. Four runs of the second row's middle column, and the slowest of its last, had the first form of patience, which lasted only 20 s.

So the fault needs many connections, and [has two causes](bugs/reconnections-feed-an-overload.md). The random seeds recover at a load that their cores can carry, with or without the fix.

## Options

| Option | Result |
|---|---|
| `heartbeat_timeout=4s` | The first load was level after 8 s, which showed the cause. But every frozen broker would then cost 4 s |
| A client doubles its patience after each silence | **Chosen.** It needs no knowledge of why the broker was late, and costs nothing at a first fault |
| That patience lasts 20 s | On one core, clients took nearly that long to return. It lasts a minute |
| The broker announces a longer silence when its turns are late | It would help older clients too. But the turns were not late: the output waited in the sockets' queue. Not built |
| A broker says that it is in touch with every stream | **Chosen.** A takeover is saved in each stream, so such a broker cannot have been replaced unawares |
| Keep the second connection open between questions | By estimate its heartbeats cost about as much as the handshakes |
| Ask other brokers ever more rarely | An eighth as often would leave a client at a cut-off broker for a minute |

## Wrong guesses

- **That long turns made clients leave.** The brokers logged none but the pause itself. `ss` showed sockets that had sent nothing for 2 s.
- **That seed 503979 hangs at its end.** Its run was stopped while the generator audited every session, after the last delivery. With `--check 0.02` it finishes.
- **That 1,169 clients never came back.** The script had stopped reading the generator's messages, which blocked it.

## Not shown

The runs on 27 machines, with 80 brokers at full load, and with 30,000 connections were not repeated, and their logs are gone. Seed 760001 at full size delivers more than that machine can carry, fault or no fault.
A publisher whose answers are late still asks other brokers, and so do clients of earlier releases.
