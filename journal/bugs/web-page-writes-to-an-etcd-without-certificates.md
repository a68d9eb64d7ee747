# A web page can write to an etcd without certificates

**How it showed.** A request with a foreign origin wrote a key to the etcd of an upgraded cluster without security.

**Cause.** etcd carries out such a request, and only hides the answer.

**Fix.** None yet. Turning `etcd_tls` on needs a rebuild of etcd, which an upgrade does not begin by itself.

**Test.** `test_a_foreign_page_cannot_write_to_an_etcd_without_certificates` is expected to fail.

**Found by** a review of the documents and the journal.
