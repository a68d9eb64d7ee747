# A late `weir recover --empty` wiped a log whose copies could still return

**How it showed.** Both holders of a log were down. An operator's `weir recover --empty` was stranded in the network, and the
command failed. The operator then chose to mend the machines, or to recover from a copy. When the order arrived, it was obeyed,
and the log's acknowledged events were lost.

**Cause.** The order held for as long as the log's placement was unchanged, and the placement changes only when a recovery has
finished.

**Fix.** The order also quotes a reading of the chosen broker's clock, and that broker refuses it 8 s later. A command that gets
no answer does not exit before then. The clock is `CLOCK_BOOTTIME`, since the steady clock stands still while the machine is suspended.

**Test.** `LateOrder.ToStartALogAfreshExpiresEvenIfThePlacementStaysTheSame` and `.ToStartALogAfreshExpiresWhileTheBrokersMachineIsSuspended`. No real machine was suspended.

**Cost.** `weir recover` asks one more question, and must be run again if its order takes 8 s to arrive. The reply to `placement`
and the order have a new optional field, `moment`.

**Fixed later.** A broker whose clock ran slowly obeyed the order later than that, which no check at the broker can prevent. The command now
[voids its order with a write to etcd](../orders.md) before it reports a failure. The expiry remains for a command that is interrupted.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
