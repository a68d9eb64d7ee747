# Hosts as they really are

**Problem.** Reading the sources and manuals of etcd, OpenSSL, systemd and glibc against Weir's use of them found mismatches that no test on
one machine's loopback could. The worst: a secure cluster whose hosts were given by name founded normally, and never came back from a full
restart. Debian maps a machine's own name to 127.0.1.1, so a member called itself from 127.0.0.1, which its certificate did not name.

| Mismatch | Options | Chosen |
|---|---|---|
| A member's certificate lacks 127.0.0.1 | Call from the planned address; always name it | Always name it. Any certificate of the authority is admitted anyway. The cluster is healthy 2 s after a restart |
| Names with only IPv6 addresses | Listen on both families wherever 0.0.0.0 is planned; choose by the name | Choose by the name, at each start. Both families would open an insecure cluster on addresses that its firewall may not cover |
| One name for several brokers | Take its addresses in turn; move on only after a failure | Only after a failure. In turn, a name with one dead address would fail half of the calls that used to work |
| Renewing certificates meant restarting | Watch the files; SIGHUP | SIGHUP, since a key and its certificate are not replaced at one instant. etcd reads its pair for each connection, so it is now given the files themselves unless they need cleaning |
| A full etcd stayed full | A command; the member's watchdog cures it | The watchdog defragments, only while the alarm is raised and a tenth of the file is unused. Writes have stopped by then, so the pause costs nothing |
| No warning before etcd is full | Tell brokers the quota; read etcd's `/metrics` | Read it, and only from a member that holds over 8 MiB. The quota is the operator's to change |

`weir up` stops on SIGHUP, as before, because it runs in a terminal. `weir node` passes it on.

**Not done.** A new authority still needs a restart: etcd and the gateway's client read it once. The unit without `DynamicUser=` was checked
only with `systemd-analyze verify`.
