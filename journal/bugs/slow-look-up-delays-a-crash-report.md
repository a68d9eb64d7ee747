# A slow look-up of a name used up the time for a crash report

**How it showed.** By reading. If brokers have host names and the name server is slow, a broker that crashes in a filter dies before it
has told its backup, which then loads the same filter.

**Cause.** The reporter looked the backup's name up only when it had a report to send, and waited for the answer without a limit.

**Fix.** It looks up the names of its site's brokers when it starts. With a report to send it asks again, on another thread, and uses the
earlier answer if no new one has come after 50 ms.

**Test.** `CrashReporter.UsesAnEarlierAnswerIfTheNameServerFails`.

**Cost.** One look-up for each broker of the site at each start. A backup that is not in the broker's file has no earlier answer, so a
report to it still waits for the name server.

**Found by** a developer who was reading the code.
