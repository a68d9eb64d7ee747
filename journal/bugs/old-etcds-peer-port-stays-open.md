# An old etcd's peer port asked for no certificate

**How it showed.** In a cluster that 0.1.0 planned with `--insecure`, anybody could still call etcd's peer port after [its client port was closed](web-page-writes-to-an-etcd-without-certificates.md).

**Cause.** etcd takes its peers' addresses from its data, which lists them as plain HTTP, and one peer port cannot speak both that and HTTPS. If all members changed at once, none could reach another to change the list.

**Fix.** Once every member serves with certificates, their watchdogs take turns in the order of their names (`tools/etcd_launcher/peer_port.h`). Each marks its data, starts its member again with TLS on the peer port, and then changes its
own entry in the list. Until that write, the member takes part through the calls that it makes itself, so a crash at any step leaves a majority. Launchers [try TLS first and then go without](new-broker-cannot-use-an-old-plans-etcd.md).

**Test.** `test_an_etcd_that_had_no_certificates_keeps_its_data...`.

**Cost.** Each member restarts once more, which may cost an election. One that rejoins with an empty folder begins with an open port, and takes another turn, unless `etcd_plain_peers` has been taken out of the plan's inventory.
Ports stay open while any member is down or has the old folder.

**What failed.** A restart forgets the last commit unless a later entry has flushed it. So a member could forget its predecessor's new address just when nobody could call it, and then had to rejoin. That happened in 6 of 16 runs
with random kills during the turns. A member now makes one empty write before it marks its data, and it happened in none of 16. No test in the repository shows this.

**Found by** a review of the documents and the journal.
