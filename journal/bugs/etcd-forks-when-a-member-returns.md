# A member of an earlier etcd was accepted by a new one

**How it showed.** Two members lost their data and founded a new etcd while the third was frozen. When it woke it served its old
keys as a member of the new etcd, and the brokers' rebuild never ended.

**Cause.** Every founding used the same token, and so gave the same cluster and member IDs. The launcher checked a member only
when it started.

**Fix.** The founder whose name sorts first draws a random token. It lists the other members under names that end with the token,
and they read it from its peer port. etcd then refuses the old member by itself. Since that member would try for ever, a watchdog
process ends it once a working majority lists it under another ID, and the launcher makes it rejoin. If two tokens are ever drawn,
the member whose name sorts later gives way.

**Test.** `test_a_member_of_an_earlier_etcd_is_refused...` in `etcd_majority_test.py`, and `Founding.TakesTheToken...`.

**Cost.** Each member has a second, small process, which asks every member one question a second. A member that was shut out at first
[needed its supervisor](shut-out-etcd-member-exits.md). Founding takes a moment longer.

**Found by** the independent review of `6f17164`.
