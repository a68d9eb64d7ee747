# Certificates expired without warning

**How it showed.** `weir status` exited 0 and said nothing until the second in which every certificate of the cluster expired.

**Cause.** Nothing read the end of a certificate.

**Fix.** Each broker reports how long its own certificate and the authority's have left, as `weir_certificate_validity_seconds`,
and status warns for the last 30 days. It stays a warning, since renewing means waiting for status to exit 0 after each host.
etcd's certificates were [added later](status-misses-expired-etcd-certificates.md).

**Test.** `CertificateExpiry.*` and `TlsTest.AContextKnowsWhenItsFirstCertificateExpires`.

**Cost.** None.

**Found by** the independent review of `6f17164`.
