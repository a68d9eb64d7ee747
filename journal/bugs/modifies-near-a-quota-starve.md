# Modifies near the quota of bytes were answered 10 to 25 s late

**Found by** an independent test of the reservations, just after [piled-up versions were made to reserve their room](unconfirmed-versions-exceed-the-quota-of-bytes.md).

**How it showed.** A tenant was three filters below `--max-filter-bytes`, and sent 18 same-size modifies a second at each of four brokers. Answers had taken under 0.1 s before.

**Cause.** A modify of an unconfirmed version waited for a reservation if the counts showed room, though it went on at once if they showed none. The brokers contended for the last room,
and [the one that loses can lose for long](subscribe-near-a-quota-starves.md).

**Fix.** While its broker is short, such a modify counts against `pending_bytes` and goes on, as it does beyond the quota. It may fill only half of that limit, so that it cannot have other changes refused.

**Test.** `QuotaKeeperTest.WhileTheBrokerIsShort...`, seen failing. The first case is again answered within 0.1 s.

**Cost.** While a broker is short, unconfirmed versions can take half of `pending_bytes` in room that is not reserved. Beyond that they wait, as a subscribe does.
