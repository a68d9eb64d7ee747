# A crashed broker's STOMP sessions could stop all publishing for five minutes

**How it showed.** `tests/promises/run --seed 610903 --shapes six-in-memory --only disks_really_fill --seconds 120` killed a broker
that had a plain STOMP subscriber. Every stream still refused publishes 75 s after everything was back, and status blamed a session
`~sub-...` whose subscriber nobody could start. Nothing was lost. It takes disks that hold less than five minutes of events.

**Cause.** A gateway keeps a connection's plain subscriptions in a temporary session, which only that process can resume. The edge
could not tell it from the session of a client that is cut off, so it kept events for it until `temporary_session_limit`. The
console's sessions had the same fault.

**Fix.** The name of a temporary session that is made inside a broker now ends with the broker's name and incarnation. In each round
of retention, the edge deletes such a session if it is not open and its process is proved to be gone (`Peers::is_gone`). Any of
these is proof:

- The edge is itself another process of that broker.
- The process said that it was stopping.
- Another process of that broker has run since the edge first read the session's name. The time that its heartbeats echo shows
  that, on the edge's own clock, however late they arrive.

The last takes it that a broker is one process at a time. A process that was replaced while it was cut off may still run, but it has
to exit as soon as it learns of that. If two machines run under one name at once, which is a known issue of its own, either's
session can be deleted while it is out of touch with its edge. Its STOMP client then gets an ERROR, so the gap is not silent.

**Still open.** The sessions of a broker that crashes and stays down are kept until their time limit. Starting or replacing the
broker frees them, as does `weir session delete`. Three shortcuts were considered and rejected, since each would delete the session
of a live connection:

- Silence, or a shorter limit. A broker that is paused or cut off is just as silent, and its connections go on when it returns.
- A refused call, which `Peers::fate_of` takes for a death. A firewall refuses calls to a live broker too.
- Any link to another incarnation, which `fate_of` also takes for a death. That link may be to the predecessor of the session's
  owner, and have yet to time out.

The first was then built: the edge deleted a session whose owner its failure detector took to be down. On real processes, a STOMP
subscriber of a broker that was paused for five seconds got `session_expired` in place of an event that it is owed. So that was
undone, and `test_those_of_a_paused_broker_lose_nothing...` guards against it.

No rule that goes by what brokers hear can do better. The others hear the same from a dead machine as from one that is paused or cut
off and will return just before the limit. Whatever deletes the first one's sessions early deletes the second one's too. A lease that
the gateway must renew is only a shorter `temporary_session_limit`.

An operator's `weir drain BROKER --stopped` would be proof, if the edge read the membership afresh after it had seen the session. That
was not built, since an operator can as well delete the sessions.

**Test.** `GatewaySessions` in `tests/end_to_end/retention_test.py`, `RetentionTest.ATemporarySessionOfAnEarlierProcess...` and
`ProofThatAProcessIsGone.*`. `RetentionTest.DoesNotYetDeleteTheTemporarySessionsOfABrokerThatStaysDead` is expected to fail.

**Cost.** These names are about 20 bytes longer. While such a session is not open, its edge keeps a link to the owner's broker, or
keeps dialling it. No format has changed. A broker whose name is over 64 bytes long, or has a space, `@` or `/` in it, leaves its
sessions to the time limit as before.

**Found by** an independent tester of the core, with the promise check.
