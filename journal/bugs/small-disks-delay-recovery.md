# Small disks can delay recovery

**How it showed.** Eight of about 25,000 seeds failed with `weir_sim --small-disks`, in five ways. None lost an event or gave a wrong answer.

**Cause.** In seed 26002454 a broker restarts just before an outage of etcd, and a stream then stays full until etcd is back. The guess is that
streams are not trimmed until the membership has been read. In 23012741 both copies of a log stay on one host, as the only other host has no room. In
26000795 status warns of a nearly full disk that the simulator did not fill, which is probably a true warning. The causes of 26004281, where a log keeps
moving between two backups on a long path, and of 26003280, where a broker stays full, are not known.

**Fix.** None has been tried.

**Test.** `tests/known_issues/small-disks-delay-recovery` runs those seeds, and is expected to fail. Later changes to the protocol have changed what the last
three do, so that they now pass, and no story shows them.

**Cost.** None.
