# The promise check of 0.4.0

**Status: a record.** Somebody who wrote none of the product compared its documents with the promises of 0.3.0, and ran `tests/promises` with the Python and Java clients.
No run lost an event or gave a wrong answer. One found [an outage](bugs/fatal-filter-crashes-every-relay.md), which the checker then mended, so that fix had another reader.

## Where the documents promise less than before

The list in `tests/promises` stopped at D66, and lacked ten of the new features. It now has them all. For most of those it names a test of the subject, and nobody checked that every clause has one.

| Promise | What is weaker | Was that decided? |
|---|---|---|
| D34 | A fatal filter can cost two brokers for a tenant, and any that run it at that moment | The words are those of 0.3.0, and were moved to the fault model by decision. The product had become weaker than the words, and is mended |
| D55 | Numbers begin again in a higher epoch | Yes. It holds as before for a publisher that gives no epoch |
| D55 | `--resume-after` may lower the number of a name that was deleted | Deleting names was decided, and this was not. It takes two deliberate steps, and without the second the publisher is told `data_lost` |
| D59 | An accepted gap does not keep filters that are known to be wrong | Yes, by a rule for restores |
| D88 | A restored secure cluster admits tenants only once they are confirmed, and every session is told `data_lost` | Yes |
| D91 | Clients of 0.2.0 and 0.1.0 are refused | Yes |
| D112, D57 | New names wait while the first stream is out of reach. In return, quotas stay exact | Yes, by the rule on fresh proof |
| D147 | The lease assumes that no holder's clock runs a tenth slow | Yes. That was a known issue, which cannot be mended |
| D149 | A copy at the original's addresses must be declared with `--drill` | Yes. The promise for new addresses is unchanged |
| D150 | Beside an empty or old etcd, all brokers must start or be left out, where half were enough | The rule that brokers compare their folders before they link was decided, but not this price. The changelog has it |
| B7, D16 | An unnamed publisher that is away for a day is ended | Freeing generated names was decided, and the limit was not. No acknowledged event is lost, and the changelog gives the step |

## The judge since 0.3.0

It is stricter in three ways: a retired broker must be shown as retired, the first release's excuse for closing is gone, and a tenant's turnover must not stall. It allows three more things, each for a reason.

- `end_forgotten` needs the earlier process to have been told before the later one began. Otherwise the session may have ended after the second opened it.
- A publisher may be fenced by an order to delete its name. The order need not have succeeded, which is a little lenient.
- The clock of an order that admits more events stops while the check keeps a log away. A true narrowing is now tried too, with no allowance.

## Planted faults

Four of the eight hunks of [the patch](../experiments/planted-faults.patch) had to be mended.

| Seed | Faults | Rules that caught them |
|---|---|---|
| 41001 | A wrong position in arrays, early expiry, an old epoch, an altered event | `exact`, `expiry`, `sequence`, `overload` |
| 41002 | No expiry, no new epoch, streams that wait for a slow peer | `expiry`, `sequence`, `starved` |

The last of those proved nothing, since the planted fault also divided by zero and crashed four brokers. The product cannot reach that division. The patch now avoids it, but that fault was not played again, and nor was the eighth.

## Runs before the last fixes

They had four cores of a machine whose load average was 110 to 770. Most kept their data in memory, because other work had saturated the disk. Those with seed 1 used the disk.

| Shape, seed | Faults | Deliveries | Verdict |
|---|--:|--:|---|
| `nine`, 1 | 24 | 295,000 | **Failed** on `recovery` and `crash`. The real disk hung: flushes took 20 s, and a killed broker took over 20 s to end. Five commands were killed at their limit |
| `keys`, 41102 | 53 | 270,000 | **Failed** on `quarantine`: one filter crashed all five brokers |
| `upgraded`, 41103 | 50 | 263,000 | Held |
| `copies-in-two-sites`, 41104 | 55 | 256,000 | Held |
| `strained`, 90422 | 9 | 215,000 | Held, but narrowly. The dear tenant's wave ended 129 s after it began, with 15 s of publishing and two minutes to drain |
| `keys`, 41102, only `quarantine`, with the fix | 5 | 88,000 | No breach, but **exit 2**. One try of three crashed one broker, and the other two crashed none |
| `nine`, 1 | 17 | 165,000 | Held |
| `nine`, 90417 | 59 | 301,000 | Held |
| `moves`, 9107, with a starved broker, a move of relays and an overload | 5 | 111,000 | Held |
| `nine`, 1 | 44 | 191,000 | Held |

The earlier entries do not give the commands for 9107, 90417 and 90422, so these are guesses at them, and a seed does not fix the timing. Their first failures therefore stay untraced.

The fatal filter is planted in `memmem()`. In the two tries that crashed nothing, the session went on getting events by that filter, so the index presumably found the pattern in another way. That was not traced.

## Runs after the last fixes of losses

Two clusters ran at once, on four cores each, with their data in memory. The load average was 60 to 820. A later change to how an edge takes over a lost site was only read, since it acts at rates that these runs do not reach.

| Shape, seed | Faults | Deliveries | Verdict |
|---|--:|--:|---|
| `keys`, 9191 | 71 | 288,000 | Held. Its fatal filter crashed one broker |
| `keys`, 41302 | 58 | 270,000 | Held |
| `nine`, 41301 | 40 | 294,000 | Held |
| `strained`, 41303 | 9 | 217,000 | Held |
| `upgraded`, 41304 | 80 | 292,000 | Held |
| `copies-in-two-sites`, 41305 | 18 | 125,000 | **Failed** on `recovery`, `crash` and `bench`. Status was not healthy 75 s after a lost site came back, and four commands and `weir bench` were killed at their limits. No delivery was wrong |
| The same seed on eight cores, once, to find the cause | 23 | 131,000 | Held, but slowly |

In the failed run nothing stood still. Every broker had about 200 turns of 0.2 to 1 s, and the backlog drained once the load stopped. On eight cores the seed used six to seven, and no turn was long, so four were too few.
Even then clients waited 10 s before any fault, and 24 s after the lost site. The last wait reached its 40 s, but not for any client that the judge counts. The seed has very small buffers and 30 ms between sites. Why that is so slow was not traced.

A separate recorder, with clients in C++ and seed 41201, checked 16.6 million owed events under faults and found no breach. A record of `keys` with seed 90433, made just after the fix for restarted snapshots, held too.

## Can the run in CI fail now and then?

Seed 1 plays `etcd_is_founded_again`, `replace_a_broker`, `etcd_is_down`, perhaps `etcd_member` and `stranded_orders`, and then `both_copies_lost`.

- **The forgeries could lack material,** which gives exit 2. A record from busy cores could not be forged when it was cut to 8.8 s of calm, and could at 10.3 s. Only 10 s were certain.
  The check now also waits until each steady session has had 60 changes acknowledged. The faults get as long as before.
- **A disk that hangs fails it,** since the first site and etcd use the real one.
- etcd was away for up to 23 s, and a command that waits for it has 40 s. The longest waits of clients were under a quarter of their limits.

With that wait it passed twice, once in a whole run of CI. Two runs cannot show that a rare failure is gone.
