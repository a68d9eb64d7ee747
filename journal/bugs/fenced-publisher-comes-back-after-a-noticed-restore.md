# A fenced publisher came back after a noticed restore

**How it showed.** A frozen holder woke after a restore that had undone its standby's takeover. It published numbers again, and lifted `data_lost` for later processes.

**Cause.** A process that resumed was taken to have shown by its answers that nothing was lost. Those say nothing of a successor.

**Fix.** A break ends every process that took its name before it, and puts every sequence in doubt.

**Test.** `Restore.APublisherThatMayHaveBeenFenced...`.

**Cost.** Publishers that lost nothing must be started again too.

**Found by** an independent check of clients' records across restores.
