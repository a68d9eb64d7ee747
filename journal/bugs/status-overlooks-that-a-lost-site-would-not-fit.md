# Status overlooked that a lost site would not fit in the others

**How it showed.** By reading: with `copies=two-sites`, status exited 0 however full the brokers' memory was.

**Cause.** Nothing compared the two.

**Fix.** It is a risk if all brokers together use more memory than those outside any one site are allowed.

**Test.** `ClusterHealth.FailsIfTheOtherSitesHaveNoMemory...`. It was not reproduced on real processes.

**Cost.** All memory counts, not only that of sessions, so status may fail a little early. Room on the disks is not compared.

**Found by** the developers, while they added copies in two sites.
