# The standby of a name that was newer than the backup left a silent hole

**How it showed.** A standby had answered numbers 1 to 40 as saved. After a restore it went on with 41, and nobody was told.

**Cause.** The directory bound the unknown name to another stream, which could not read the receipt.

**Fix.** StandingBy names the stream, so the standby asks there first, and is refused if its receipt shows a loss. A stream's break is also recorded in the membership,
so that no other stream takes an unknown sequenced name for a new one.

**Test.** `Restore.ASequenceThatBeganSince...`.

**Cost.** After a noticed restore, as after a recovery, the first process of every new sequenced name must say where it goes on.

**Found by** an independent check of clients' records across restores.
