# An order to recover a log gave up more than it had to

**How it showed.** A `recover` request with `empty` that did not come from `weir recover` wiped a healthy log, if it was sent to a broker
that was no holder. And an order that came just after a disk's read errors had passed gave up an entry that could be read again.

**Cause.** Only the command compared the copies. And an entry was given up on the strength of a read that had failed seconds before.

**Fix.** The broker asks all others about their copies, and applies the command's rules itself (`core/log/placement/copy_inquiry.h`). An entry is read once
more just before it is given up.

**Test.** `AnUncheckedOrder.*` and `DamagedDisk.AnOperatorsOrderGivesUpNoEntryThatCanBeReadAgain`.

**Cost.** The order takes two seconds longer if a holder is out of reach. `PlacementUpdate` has three more fields. An older broker ignores
them, and so counts as out of reach for the broker, although not for the command.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
