# A web page could write to an etcd without certificates

**How it showed.** A request with a foreign origin wrote a key to the etcd of an upgraded cluster without security.

**Cause.** etcd carries out such a request, and only hides the answer. Certificates needed a new etcd, since its data lists the members' addresses as plain HTTP.

**Fix.** The client port can now have certificates while the peer port stays as it is, so etcd keeps its data. `weir up` does that by itself.

**Test.** `test_an_etcd_that_had_no_certificates_keeps_its_data...`.

**Cost.** Tools that read such an etcd need the certificate that `cluster.json` names.

**Later.** `weir plan` only said how to do it, since a plan may be copied to just one new machine, which could then not reach etcd. Now it does it, and says that every host needs its folder and a restart, once.
That [kept new brokers out](new-broker-cannot-use-an-old-plans-etcd.md) at first.

The peer port [was closed later](old-etcds-peer-port-stays-open.md).

**Found by** a review of the documents and the journal.
