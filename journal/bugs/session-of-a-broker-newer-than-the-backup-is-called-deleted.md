# The session of a broker that was newer than the backup was called deleted

**How it showed.** Its running process was told `session_deleted` after the restore, and its successor got a new session with no error.

**Cause.** Its group no longer existed, so no history could show its receipt to be lacking.

**Fix.** A group that has no record of a resuming session records a loss if it cannot read the receipt, or has not come as far. If the broker has joined again and its new group has
already come further, the session is still called deleted, since a founding has no id.

**Test.** `RestoreToBeforeAJoin.*`.

**Cost.** A session that really was deleted is called lost, if its process resumes at a broker that has yet to hear of its group.

**Found by** an independent check of clients' records across restores.
