# Starting 1,000 brokers

## The problem

`weir up --brokers 1000` took 18 to 27 s at 6f17164, 50 s or more at 47954efc, and never finished once etcd always had TLS.
The launcher said "etcd does not answer" for as long as it ran. All runs below were on one machine of 32 cores, with other work on it.

## The causes

**etcd 3.4 takes time over every response for each request that it has open.** Its JSON gateway calls its own gRPC server over one HTTP/2 connection.
With TLS, that is served by Go's priority write scheduler, which walks all open streams for every frame, on one goroutine. A profile had 118 of that
goroutine's 132 samples in `walkReadyInOrder`, and a dump showed 4,100 open streams, 1,049 of them watches. So throughput falls as
requests pile up. A transaction that was 100 ms late sent a probe to each of three members, which piled them up. Nearly every request then timed out, and
closed its connection, so etcd also did 2,500 handshakes a second.

**Once etcd answered, the witnesses and primaries collapsed.** Every broker polls the witnesses, and every edge that sees a silent stream called its primary.
Those few had 1,000 links each, and one fair share of a full machine. They were taken for silent, and were then redialled after 10 ms and through proxies:
85,000 links timed out in 40 s.

**The plan** flushed 4,000 files and their folders one at a time, which took from 10 to over 30 s.

## What was tried, in order

| Step | Result | Kept |
|---|---|---|
| A cancelled or late request finishes, so that its connection can be used again | Still collapsed | Yes. It saves handshakes at any size |
| Values over 4 KiB are compressed in etcd | Still collapsed | Yes, for the bytes that a change of membership sends |
| Brokers that await the founding read the root every 4 s, not every 150 ms | Still collapsed | Yes |
| The plan writes all its files, and then flushes them | 3 to 4 s | Yes |
| One handshake at a time to each member | Still collapsed | Yes |
| Lateness follows the slowest recent answer. No probes while status checks time out | Probes fell from 2,500 to 1,000 a second. Still collapsed | No. They react only once the pile is there |
| One request for all of a broker's watches | Still collapsed | Yes. It is two thirds of the streams that are always open |
| Checks and lateness are paced by the size of the cluster, at 4 ms for each broker | No change at first: most new brokers do not know the size. With 3 s until they do, founded at 25 s | Yes |
| After a slow answer a broker pauses for four times as long, up to half its pace | Founded at 12 s. Then the witnesses collapsed | Yes |
| Redials, proxies and placement reads wait longer by 1 + brokers/100, and edges take turns to call a primary | **Ready at 33 s**, and 19 cores while idle | Yes |

A wrong guess was that HTTP/2's limit of 250 streams was reached. One member took 1,200 watches without complaint.

The shared watch request had a bug for a while: nothing read etcd's confirmations, so every broker gave its watch up after 10 s. It then read all its keys again, polled the witnesses,
and told any client that was opening a name to try again. A script that opened 900 sessions and did not retry showed it. The first guess was the tenant's quota of lookups. The failures' period of 10.25 s gave it away.

Three scans of all 1,000 members in every housekeeping turn now cover only the peers that a broker has met.
