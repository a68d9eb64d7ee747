# An order is recorded in etcd before it acts

## The problem

`weir recover` wrote its mark and its placeholders to the disk first, and told etcd last, with the placement of its takeover. Every broker then had to guess from the
shape of a copy whether its recovery had counted. Five entries in `bugs/` each mended one wrong guess, and four stories were still expected to fail. Two more showed
that an order could act after its command had reported a failure.

## The design

The placement has a `RecoveryRecord`. A broker compares the copies, swaps the record in, compares again with whatever has answered meanwhile, and only then touches
its disk. Each range is swapped in likewise before its placeholder is written.

- The record reserves an epoch that is never used again, so a mark's offset says which order made it. A copy that ends with any other unfinished mark is withdrawn.
  The same check deals with the marks of 47954efc, which no placement records.
- A pending order ends all trust, and nobody else proposes holders. A broker with a better copy than the order had seen cancels it with a swap of its own.
- Once a range is recorded, the order is final: only another order replaces it. An order to go on from a copy is given anew by its broker after a restart, or by a
  holder that returns with a better copy. `--empty` is never repeated unasked.
- A drain or a tenant's change is given until it succeeds, which changes the revision and so voids every copy that is held up. A recovery is not given again, because
  what justified it may not last. Its command rewrites the placement instead (`settle`), and learns from the order's id whether it had been recorded.

`tests/model/orders.pml` holds in 33,929 states, and each of six shortcuts breaks it. It is a model of its own, since it shares no state with `recovery.pml`.

| What could happen | Test |
|---|---|
| `--empty` overrode a holder that had returned | `AHolderThatReturnsDuringARecovery.StopsAFreshStart`, `.StopsAFreshStartWhoseRecordIsOnItsWayToEtcd` |
| So did an interrupted recovery | `AHolderThatReturnsDuringARecovery.SavesADamagedEntryIfTheRecoveryWasInterrupted`, `.SavesADamagedEntryWhoseLossIsOnItsWayToEtcd` |
| An old disk brought back abandoned gaps | `OnlyFormerHolders.TellAnOldDisksMarkFromOneThatHasJustBeenRecorded` |
| A backup withheld a finished recovery | `ARecordedRecovery.IsSuppliedByABackupThatGotNothingAfterIt` |
| A drain acted after its command had failed | `LateOrder.WhoseWriteIsHeldUpOnItsWayToEtcdDoesNotActAfterItsCommandHasEnded`, `test_an_order_that_has_no_answer_is_given_until_it_succeeds` |
| A slow clock let a late `--empty` act | `LateOrder.ToStartALogAfreshIsVoidedByItsCommandThoughTheBrokersClockIsSlow`, `test_recover_goes_to_the_broker_that_is_to_lead_and_fails_only_once_its_order_is_void` |

A recovery costs one more write to etcd, and one for each range. In the simulator the first took about 20 ms. Nothing changes on the path of an event.

## Options that were dropped on reading, and not built

- **Final from the first record.** That is simpler, but a broker that died just after recording `--empty` would then bar two holders that return intact. A mark
  gives up nothing, so there is no need to make it final.
- **Listing every range, for later attempts to inherit.** The list has no bound, and a later attempt would give up events that it can reach. The swap's only job is to
  come before or after the cancellation, so the record keeps the latest range alone.
- **A key of its own for the record.** A cancellation and the takeover must exclude each other, which takes one key.
- **Skipping 1,000 epochs, as before.** The mark could then have the offset of an unrecorded one on a disk that is out of reach. It skips 1,001.

## What failed, and wrong guesses

- We expected to delete all the code that withdraws a recovery. A cancelled or replaced order still leaves a mark, and so do old journals, so one withdrawal stays, and
  the record that keeps a discarded placeholder from returning. What went: reopening gaps, withholding placeholders, the withdrawal at a snapshot, and the rule for two
  recoveries that invite each other. The log's code grew.
- The test for a draft in `forget_abandoned_recovery` was thought to serve only builds before 47954efc. But that build also takes a discarded copy up again after a
  restart, so its journals have that shape. It stays. Only the recovery that began in the very next epoch is no longer recognised.
- At first a mark was withdrawn only after a read of etcd. A broker that could reach its partner and too few witnesses then declined every invitation. Any placement
  that knows the mark's epoch is proof enough.
- At first a final order always waited for an operator. `NewerThanTheSnapshot.ASessionThatHadTheLostEntryGoesOnAlthoughTheRecoveringBrokerCrashes` failed, rightly.
- A withdrawn copy was made to tell its partner how far its entries go. An erased partner then fetched them, and could have passed for the whole log
  (`ReplicaTest.TheLogDoesNotGoOnFromWhatAWithdrawnRecoveryHasKept`).
- Cutting a broker off just after its order no longer leaves a placeholder, so many stories passed without testing anything. They now cut it off after the ranges.
- `RandomOrders.*` gives orders among crashes, partitions and held swaps. A thousand seeds found nothing, and a hundred are kept. Only about one run in ninety gives up
  a range, so that step rests on the stories and the model.
