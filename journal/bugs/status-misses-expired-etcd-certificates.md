# Status missed etcd's expired certificates

**How it showed.** etcd had hosts of its own, which were missed when certificates were renewed. Status exited 0 before and after theirs
expired. A broker that was then restarted never reached etcd again.

**Cause.** Only a broker's own certificate was read, and etcd's members were tested over connections that were already open.

**Fix.** The test of each member also reads the certificate that it showed. Status warns for the last 30 days, and exits 1 once it has
expired.

**Test.** `Inspection.WarnsOfACertificateForAMonthAndThenFaultsTheMember`, and `test_status_warns_of_an_etcd_members_certificate` in
`tests/end_to_end/security_test.py`.

**Cost.** None.

**Found by** an independent tester of the operator's tools.
