# Moving the lanes of a late relay

**Status: not in the product.** The code is [late-relay-gives-up-lanes.patch](../experiments/late-relay-gives-up-lanes.patch).

## The problem

In a site of 27 brokers, 16 relay. So a machine that is short of processors is probably a relay, and it then delays a quarter of the events of seven edges. [On 80 machines](relays-on-80-machines.md) that decided p99 in nearly every heavy run.
Such a broker's work was slowed 2.4 to 5 times, and that of the usual one 1.7 to 1.9 times. [The verdict that moves all roles](slow-brokers.md) needs three times the peers' figure.

## The trial

A relay gave up only its lanes, for 15 s at first, once events had waited over 30 ms for 0.7 s while it was slowed 1.4 times as much as its peers. Its edges then used the block's other relays until the standby had their summaries.

The load was the random seed 285013 on 80 machines, with eight busy loops on two relays' machines. Each row is one run, and gives p99 in ms for each second.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| [Without](../bench/results/field/relays-80/fourth-starved-relays.json) | 360 | 819 | 1,933 | 2,818 | 3,932 | 5,243 | 5,898 | 6,423 | 7,733 | 6,947 | 6,160 | 5,374 |
| [With](../bench/results/field/relays-80/fourth-starved-relays-trial.json) | 94 | 74 | 238 | 176 | 80 | 100 | 311 | 967 | 1,343 | 1,212 | 3,998 | 5,636 |

The first two moves cured it. Nine more followed, eight of them in one site, and two were of brokers that lead streams, and had become relays meanwhile.

*Wrong guess:* that a broker's slowdown would tell its machine's trouble from its own load. A relay that takes over a third more, or builds an index of 160,000 entries, has more threads ready than cores, and looks starved in turn.

## What to try next

Let only one or two relays of a site be away at once, and do not judge a relay in the seconds after it has been given more. Or move the lane straight to the standby, with no load on the block's other relays meanwhile.
