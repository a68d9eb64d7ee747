# Renewing certificates broke every handshake of etcd

**How it showed.** The certificates had CRLF line ends, or no last newline. After a routine renewal no member completed a handshake, and a broker that crashed could not rejoin.

**Cause.** The launcher decided once, for each file, whether etcd got the file or a cleaned copy. Nobody renewed a copy, so etcd paired the old certificate with the new key.

**Fix.** etcd always gets one copy that holds both. The launcher, and then its watchdog, compare the files every 50 ms, and replace the copy only by a pair that OpenSSL has accepted. A half-copied folder therefore changes nothing either.

**Test.** `test_etcd_takes_up_renewed_certificates_however_the_files_were_saved`.

**Cost.** etcd shows a renewed certificate up to 50 ms later. Half a second was tried first, and a check made right after a renewal then saw the old one. An etcd of one member now has a watchdog too.

**Found by** a review against the behaviour of etcd, OpenSSL and systemd.
