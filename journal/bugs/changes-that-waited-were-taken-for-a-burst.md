# Changes that had waited for a reservation were taken for a burst

**How it showed.** A client made changes steadily at 80% of `--max-changes`. When the first stream's holders were paused, some were refused with `quota_exceeded`.

**Cause.** A silent root is awaited for two heartbeat timeouts, and the rate was spent after that wait. So 1.4 seconds' worth of changes met a burst of one second together.

**Fix.** A change is paid for as of its arrival if the limiter has room then, and otherwise as of now. Each still pays its full price. A reading from another broker that has spent nothing
no longer touches the limiter, since that used up the time of the wait.

**Wrong guess.** Paying only as of the arrival looks simpler. But any later charge moves the limiter on, and then every change that has waited for a second would be refused.

**Test.** `ChangesThatWaitForAReservation.AreNotTakenForABurst`.

**Cost.** After a wait, the changes that came during it are admitted together.

**A second fix.** Changes of the same tenant that did not wait still moved the limiter on, so 17 of 240 were refused. Now a change that must wait pays at once, and so does each that is behind it in its session or arrives there.
`...AreNotTakenForABurstIfOthersOvertakeThem` was seen failing without that. Such a change has paid even if it is later refused for another reason, because other brokers have been told of the charge.

The first version paid on receipt whenever the tenant had a reservation pending. Later changes of a session could then take the rate from earlier ones that had not paid yet.

**Found by** an independent test of the reservations.

Those stories now modify eight subscriptions where they had modified one, at the same rate. With one, the changes would wait for room in the quota of bytes, and overtake nothing.
