# A rebuild missed a name that reached a backup late

**How it showed.** `weir_sim --seed 91012951` ended with "etcd lacks sessions/desk4". The session was being served, but had no
binding, so its next process could have started afresh in another group, in silence. Publishers' names take the same path.

**Cause.** Each broker listed the names in its logs once for a rebuild. etcd was restored, and a backup listed its names. The
primary had not noticed yet, and made a session whose binding the restore had taken. The first entry reached the backup, and the
primary was killed before it had flushed that entry. So neither list had the name, and the backup took over with the session.

**Fix.** Once a broker has written its names for a rebuild, it takes an entry with a new name, or a snapshot, only from a source
that has seen that rebuild end. Such a source has had all its own names written. Any other pairing ends at that entry, which is
therefore never acknowledged. If the primary lives, it lists the name itself, and sends the entry again after the rebuild. If it
dies, the name never existed, and the client makes it again. The rule rests on what the backup's disk says, so it outlasts a restart.

**Test.** `EtcdLossWithALateName.*`. Three of these failed with the first fix, below: the backup restarts, the entry arrives after
the rebuild's end, and another process comes first. The last of them fails whenever the rule is switched off. The other two are
then saved by [the primary's check of its names](returning-log-has-no-bindings.md). `Learner.ThatHasListedItsNames...` covers
snapshots, and `EtcdLoss.NamesThatExistCanBeOpened...` shows that other entries still pass.

**Cost.** A log whose primary makes a name after its backup has done its part saves nothing until the rebuild ends. That is a second
or two as a rule, but a rebuild that waits for a dead broker lasts until an operator acts. Between its own part and the end, a backup
reads the notes of each entry once more. Invite and Probe have a new field. A source from an earlier build does not send it, and is not refused.

**What failed.**

- The first fix let the backup take the name, and bind it as soon as it could. But the backup may be cut off from etcd while the
  others finish, and the session may be acknowledged meanwhile. Another process then finds no binding. No later write can undo that,
  and neither can offering all names after a restart.
- The second took the name as soon as the source had written its own names, which shortens the wait. By reading, that is unsafe
  if etcd loses those writes too, and the source loses its disk before it has noticed.

**Found by** the simulator.
