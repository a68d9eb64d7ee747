# The promise check learns arrays, epochs, expiry, starved brokers and overload

**Status: a record.** Somebody who wrote none of the product extended `tests/promises`, and ran it on 4434ec24 and later builds, with four cores of a busy machine.

## An order that was killed at its limit

Seed 77031 failed because `weir tenant set --end-sessions` had not ended after 40 s, while a lost site's logs were away. **The check was wrong.** It took the order for a narrowing, from
`qty < 520 AND u > -1 OR ...` to `qty < 100 AND u > -2`. But the new text admits `u = -1`, and a change that may admit more must hear from every stream, as the promises have said since 0.3.0.

| Option | Verdict |
|---|---|
| Stop the clock for every `tenant set` | Looser, since a true narrowing could then wait for ever |
| **Stop it for orders that admit more, and order a true narrowing while the site is lost, with no allowance** | Chosen. The check had never made a true narrowing at all |

## How each new check works

| Subject | Design |
|---|---|
| Arrays | They are in the ordinary events and filters, so every rule and every client sees them. The judge's own evaluator learnt members and positions |
| Epochs | One feed has two numbers: the sequence, which begins again with each epoch, and a tick that goes on rising. The existing rules on ticks then judge it unchanged |
| Expiry | The judge cannot know when a key expires. So it takes as the history all acknowledged events and all expiries that any session was told of, and every session must agree with that. A snapshot shows an expiry that nobody was told of |
| Deleted publishers | A deletion is an expiry of all the name's values, so the same judge takes it. No value may outlast the command's success |
| Starved brokers | SIGSTOP and SIGCONT in turn, since a processor quota needs a control group |
| Overload | Events are cheap to record and dear to match. A fast feed would have overloaded the check before the brokers |

## Planted faults

Each was planted in the brokers ([the patch](../experiments/planted-faults.patch)), and the record alone had to show it.

| Fault | Rule that caught it |
|---|---|
| An array's third element has the wrong position | `exact`, `missing`, `hole` |
| A process of an old epoch is taken for one of the present | `sequence` |
| A new epoch does not begin the numbers afresh | `sequence` |
| Keys expire at seven tenths of their time | `expiry` |
| Keys never expire | `expiry` |
| An event that was held back is altered | `overload` |
| Streams take nothing while a peer is slow | `starved` |
| A narrowing waits for every stream | `crash`, since the order is killed |

The first runs with the third fault passed, because they ended before a second epoch began. Thinking that through showed that a loss at the end of a run would excuse the ticks that a
new epoch had dropped. A duplicate now needs another process that has sent the same tick.

One run with three faults at once also refused events with `disk_full` for no reason that the record knew. That did not recur, with two of the faults or with none, and its logs were not kept.

## What was found

1. **A separated tenant did not recover.** After a burst, its publisher was given four events in five seconds for over two minutes. Its replay was slower than the other tenants' 2,000 cheap
   events a second, and that lag kept its window shut. Nothing was lost, and the others were on time. Both runs of `dear_tenant` showed it, and it has since been mended.
2. **A new client harmed a cluster of 0.3.0 while being refused.** `--sequence-epoch` and `--key-ttl` were refused only after the broker had opened the name. That fenced its holder, and applied
   `--resume-after` in the old epoch, so that the old feed's next events were called duplicates. `released_brokers_test.py` now tries every option that the release lacks, and the client asks first.
3. With two clusters on four cores, a broker with 3% of its time kept its roles, and two of its sessions had no answer for 25 s. Roles stay where all brokers are slowed, by design.
4. With seed 6611 in the shape `keys`, on saturated cores, two sessions that were behind after a restart had no answer for over 40 s. They had about a hundred changes queued, most with snapshots.
   Snapshots kept being restarted (`snapshot_restarted`), and each restart redirected the session. Nothing was lost. This is not mended, and is not new: on still busier cores, 4434ec24
   restarted 73 snapshots with that seed, and left eight clients unanswered before any fault.

## Fresh seeds on dc47574e

The machine's load was 150 to 190, on 32 cores. Neither run lost an event or gave a wrong answer, but both broke a limit of time.

| Run | What happened |
|---|---|
| `nine`, seed 90417 | A resumed session got no event for 60 s. Two replay groups at its edge stayed just short of live while their members changed filters. `ReplayScheduler::choose` passes over a tenant that is in a replay while both places are taken, with no limit of time. That rule is old, though one run of 4434ec24 with this seed did not meet it |
| `strained`, seed 90422 | `dear_tenant` did not drain in two minutes. Its publisher was not slowed, so the wave had all 60,000 events. Every session advanced steadily, and had two thirds of them or more by then. The limit suits a smaller wave or quieter cores, and was left as it is |

A run with seed 90433 failed too. Its verdict was a `site_failure` delay, and `weir bench` and one command were killed by the tester's own limits. No delivery was wrong.
[The check of the release](checking-the-release.md) played 90417 and 90422 again.

Clients behind a balancer were tried apart, in three runs with 49 kills and pauses. They had standbys, keys, `--may-publish` and credentials with a scope. Every event came once and in order. A credential that
expired meanwhile stopped working within 0.7 s, and another credential resumed its session with nothing missing.
