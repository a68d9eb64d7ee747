# A client of an earlier release was told of a restore, but absent sessions were not

**Replaced.** Programs of 0.2.0 and earlier are [now refused](../bounded-compatibility.md), and this code is gone.

**How it showed.** A publisher of 0.2.0 ran through a restore, and was ended with `data_lost`. An absent session then skipped its lost event in silence.

**Cause.** Only a receipt recorded a break, since a tenant could make up its count of answers, and those clients have none.

**Fix.** Their word is enough without security, and from a tenant that may administer. Such a client could delete every session anyway.

**What no fix can mend.** Take a restore that another tenant's old client reports truly, and a power cut after which a tenant sends the same bytes falsely. Telling everybody in the first lets any tenant stop all
sessions after the second. Telling only that tenant's sessions would not do, since others get its events too.

**Test.** `ReleasedClientThroughARestore` in `tests/end_to_end/upgrade_test.py`. Its last case is expected to fail.

**Cost.** The break is put at the log's latest start, since the client names none. After a later restart, some are told who lost nothing.

**Found by** an independent test of the operator's tools.
