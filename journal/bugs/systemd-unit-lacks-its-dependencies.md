# The systemd unit lacked what it depends on

**How it showed.** Only by reading. journald may drop audit lines in a burst, reloading needs `/bin/kill`, and a broker could start before the clock was set or its disk mounted.

**Cause.** The unit and the package did not say so.

**Fix.** The unit turns the log's rate limit off, and waits for `time-sync.target` and its mounts. The package depends on `procps`.

**Test.** None runs systemd. The unit is only checked for its syntax.

**Cost.** None.

**Found by** a review against the behaviour of etcd, OpenSSL and systemd.
