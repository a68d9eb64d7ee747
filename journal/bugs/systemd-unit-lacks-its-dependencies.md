# The systemd unit lacked what it depends on

**How it showed.** Only by reading. journald may drop audit lines in a burst, reloading needs `/bin/kill`, and a broker could start before the clock was set or its disk mounted.

**Cause.** The unit and the package did not say so.

**Fix.** The unit turns the log's rate limit off, and waits for `time-sync.target` and its mounts. The package depends on `procps`.

**Test.** `test_systemd_starts_the_unit_after_its_clock...` reads the unit as systemd has loaded it. That showed no trace of the first fix's interval of zero, so the interval is now a microsecond.
`test_the_package_depends_on_what_reloading_runs` checks the package. Neither runs journald.

**Cost.** None.

**Found by** a review against the behaviour of etcd, OpenSSL and systemd.
