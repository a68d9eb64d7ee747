# An etcd member listened beyond loopback without security

**How it showed.** `weir etcd`, given a file with no `security`, let anybody on the network write the cluster's metadata.

**Cause.** Only `weir node` and `weir broker` checked for that.

**Fix.** The launcher makes the same check. `insecure = true` or `--insecure` overrides it, and `weir plan --insecure` writes
that.

**Test.** `test_a_member_without_security_does_not_listen_beyond_loopback` in `etcd_majority_test.py`.

**Cost.** A member that is supervised by hand, and is meant to have no security, needs the new line in its file.

**Found by** the independent review of `6f17164`.
