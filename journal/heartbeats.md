# What an idle broker costs

**Status: stands.** A heartbeat is answered at once, and an idle broker sends half as many, which keeps it under 1% of a
core.

The aim is under 1% of a core. In `weir up --brokers 300` a broker has about 27 links, and with a heartbeat each way on
each every 150 ms, nearly all of its time went on sending those and on being woken by them. Below is the share of a core
over 4 s, from `/proc/PID/task/*/schedstat`, in single runs on a busy machine.

| | Median | Worst | Wake-ups a second, median |
|---|---|---|---|
| Every 150 ms, each end by its own clock | 1.42% | 2.05% | 178 |
| A heartbeat is answered at once, in place of the answerer's next | 1.26% | 1.82% | 129 |
| Every 300 ms while the broker is idle | 0.86% | 1.30% | 101 |
| **Both** | 0.58% | 0.88% | 79 |

The guess was that wake-ups were most of it, so that answering would be enough. But sending took as much.

Silence is still noticed 700 to 850 ms after the last frame. What shrinks is the stall that an idle broker can have
without being doubted, from 550 to 400 ms. A busy one, which is the kind that stalls, keeps the old pace. Idle clients
likewise hear something every 300 ms, which was already the longest gap for one that gets deliveries now and then.
Nothing is left out unless `silence` is over four times `heartbeat`.
