# A web page could read and publish events

**How it showed.** Any page open in a browser on the machine could use STOMP over WebSocket, the console and etcd of a cluster
without security.

**Cause.** Such a cluster relied on listening only on loopback, which a browser lets any page reach. Nothing looked at the Origin
or Host of a request.

**Fix.** A `WebPolicy` judges both fields on the HTTP and WebSocket ports. etcd is started so that it shows its HTTP answers to no
page, and answers only under its own names. **One part stayed open:** etcd carries out a simple POST from any page, and only
hides the answer. Its gateway also accepts a WebSocket from any page, whatever `--cors` says, and hides nothing there. So a page can still read and write it.

**Test.** `WebPolicy.*` and `tests/end_to_end/web_pages_test.py`.

**Cost.** Without security, a broker's HTTP port must be asked for by address or by its configured host, and a page that uses
STOMP must be served from loopback or that host.

**What failed.** etcd 3.4 cannot refuse a request by its Origin. It can be made to answer only under a Host that no browser can
send, but that also shuts out `curl` and every other tool that operators and the fault tests use on it.
Each of these was tried on etcd 3.4.23, with a page's write and then a plain `curl` read. With `--cors`, `--enable-v2=false` or a
`--host-whitelist` of its own address, both succeed. With a secret host (421), without the gRPC gateway (404) or with etcd's own
authentication (400), both fail, and brokers need the gateway too. etcd 3.4 has no role for callers without a password, so it
cannot allow the read alone. The reproduction `etcd-forks-when-a-member-returns` reads keys with no credential or special header, and
`one-of-two-hosts-is-lost` asks for a member's status in that way, at the planned address. The first fails under each of those three options.

Only a proxy in front of etcd could tell the two apart, and etcd must then listen where no browser reaches it. On a port that the kernel
chooses, its gateway dials port 0 and answers nothing. On a Unix socket it works, but etcd takes only a name in its working folder. In the data
folder, that socket makes a plain copy of the folder fail, such as the attack `etcd-goes-back` makes. Elsewhere it needs a folder that nothing
cleans. So a fix is possible, but it has not been built: it would put one more process in the way of every failover.

**Since closed by a rule.** etcd demands a client certificate in every newly planned cluster, and the tools present one. See [founding.md](../founding.md).

**Found by** the independent review of `6f17164`.
