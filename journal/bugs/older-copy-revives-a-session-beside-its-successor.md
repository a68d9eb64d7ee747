# An older copy revived a deleted session beside its successor

**How it showed.** A session was deleted after a backup, and made again in another site. Its first group was recovered from that backup. The name then had two sessions, whose processes did not fence each other.

**Cause.** A broker serves a name that one of its groups knows without asking etcd, and names were compared with etcd only after a rebuild.

**Fix.** A session group also compares them after each reset, and gives up those that have been made again elsewhere.

**Test.** `OlderCopies.OfAGroupGiveUpASession...`.

**Cost.** One read of etcd for each of the group's sessions, after a recovery. The group does not wait for that, so a process that opens the old session just then is ended only a moment later.

**Found by** an independent test of restores.
