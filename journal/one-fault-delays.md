# Seven delays that one fault can cause

**Status: stands.** Three were fixed, one had gone already, and three remain, two of them because the only cures lose something.

| Delay | Outcome |
|---|---|
| A full broker wrote its groups' snapshots every 8 s, for ever | Fixed. After a snapshot that had the longest wait, a group writes no other until some log has a new entry. A first try also counted the entries that are copied out of sparse segments, and changed nothing: each round of snapshots makes another segment sparse |
| A STOMP ACK over 64 KiB behind a waiting frame was not read | Fixed, up to 16 MiB, which is more than a client can write before it blocks. The gateway stops at 64 KiB once the tenant's buffers are half full, since filling them would end connections |
| A SEND waited for the client to read a resumed subscription's backlog | Fixed for a subscription that is resumed with the selector that it had, which the gateway finds by listing it ahead of the change. With another selector the wait is needed: the change applies after the backlog, and a message sent sooner would be judged by the old one |
| Sending away a session with half a million filters | Gone since filters are retired in slices. Another tenant's longest delay was 119 ms, on four busy cores for three brokers and their clients |
| Unloading a million filters | The unloading is in slices too, and a million that just miss every event cost others 59 ms. What remains is one event that *matches* a million filters of one session. Its turn took 400 to 510 ms, over half of it in first touches of memory and a fifth in sorting, and the broker was failed over |
| A dead broker's temporary sessions hold streams back for five minutes | Left. A paused or firewalled broker looks the same, and [every shortcut](bugs/crash-leaves-a-stomp-session.md) would end its live connections' sessions. A native client that dies costs the same |
| Connections with unsaved SENDs pile up in an outage | Left. Ending one drops its SENDs. Their number is bounded by the tenant's share of the gateway, beyond which CONNECT is refused with a reason |
