# A deleted session came back without its name

**Found by** an independent test of backup and restore.

**How it showed.** A session was deleted after a backup, and its group was then recovered from that backup. At any broker but its own, `weir session delete` reported success and left it there, and `weir tenant delete` never ended.
The name could be created again, and two processes then held it unfenced. The runbook asked for `weir rebuild-etcd`, but status did not.

**Cause.** The deletion had removed the name's binding from etcd. The `BindingAudit` saw that after the recovery, and did nothing.

**Fix.** It binds the name to the group again, as a rebuild would have. If the name has just been taken elsewhere, the old session is given up as before.

**Not chosen.** Deleting the session would also agree with etcd. But it would destroy a session if a binding were ever missing for another reason.

**Test.** `OlderCopies.OfAGroupBringBackADeletedSessionWithItsName`.

**Cost.** One write to etcd for each such session. Its record has the old binding's revision, so deleting it again can leave the key until the name is next used. The group does not wait for the audit, so the name is free for a moment after the recovery.
