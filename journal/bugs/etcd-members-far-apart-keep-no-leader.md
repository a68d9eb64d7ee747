# etcd's members kept no leader if they were far apart

**How it showed.** Round trips of a second are promised to need no settings. Two members that were so far apart served nobody in the two minutes that were watched.

**Cause.** A plan gives etcd an election timeout of 400 ms, and a leader steps down unless a majority answers within it.

**Fix.** The launcher times a call to each other member, and gives etcd three of the longest round trip if that is more. A member that has had no leader for ten checks measures again, and restarts if it needs over twice what it has.
A fixed timeout of seconds was not chosen, since it would delay every failover that coincides with the loss of etcd's leader.

**Test.** `etcd_far_apart_test.py`.

**Cost.** A member starts 1.5 s later while another's machine is silent. One far member makes elections slower for all, and the timeout shrinks only at a restart.
With a round trip of a second, two members served 31 s after they started, and 72 s after their path had grown.

**What failed.** At first the ten checks had to be in a row, but leaders came and went in between.
The launcher also overrode a timeout that was given as two words, as an independent test found (`test_keeps_an_election_timeout...`).

**Found by** a review of the documents against the code.
