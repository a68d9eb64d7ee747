# A publisher never stops its connection from being read

**Status: stands.** A stream drops the frames that it has no room for, and asks for them again when it has. It replaces the pausing of connections in [tenants.md](tenants.md#slowing-one-publisher).

## The problem

Once a tenant had 128 MiB of events waiting at a broker, its connections were no longer read. Confirmations, signs of life and Opens waited in them too. So
[sessions expired](bugs/many-throttled-publishers-expire-a-session.md), which loses events, and [living holders lost their names](bugs/holder-cannot-reopen-on-a-paused-connection.md).
[Three](bugs/siblings-backlog-expires-a-session.md) [patches](bugs/cut-short-holder-loses-its-name.md) had each excused or cut short one more kind of connection, and each had left a case open.

## The options

| Option | Why or why not |
|---|---|
| Excuse the sessions of a paused connection | A tenant could keep its own queue full, and hold the streams for ever |
| Credits in the protocol | Clients of 0.3.0 know none, so pausing would have to stay |
| Drop, and redirect at once | Tried before: 14 GB crossed the network in 35 s instead of 0.3 GB |
| Drop, and redirect everybody when a window fits | All would resend into the room for one |
| Drop, and reserve a whole window for each in turn | A publisher with three small events would take 4 MiB until that lapsed, so a thousand would need a minute even after the rate was lifted |
| **Drop, and reserve for each in turn what it has had dropped** | Chosen. A client goes on sending until its window is full, so that is exactly what it will resend |

One client had six sessions and 400 sequenced publishers with 2 MiB each to send. Its tenant had 2 MB/s and `--max-lag 10`. One run of 35 s each:

| Brokers | Saved | Sessions expired | Publishers served | Bytes on the network | Primary's memory |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | 63 MB | 6 | 92 | 0.30 GB | 503 MiB |
| Ours | 63 MB | 0 | 400 | 1.06 GB | 460 MiB |

The difference in bytes is each publisher's first window, which is now read and dropped where it used to wait in the client. After that an event is sent about twice at most.

## The rules as built

- A frame is queued while its tenant has less than its share at the broker, and its channel less than 8 MiB. A channel with under a 1,024th of a share may go on to one and a half shares.
- A channel that has had a frame dropped joins its tenant's line once its queued frames are taken. Turns are given while the tenant is below its share, and always one at a time on each stream, so that none starves.
- Room is reserved for 2 s after a turn or its latest frame. A later return keeps its credit, up to two shares.
- The old channel stays after the Redirect and keeps the name, since the Redirect may wait long behind deliveries. It is probed like any holder. It goes with a Close, with the next Open of its process, or 2 s after
  such an Open came to the broker and did not reach the stream. Publishers that waited for a full disk are asked in the same way.

## A holder on a slow link

A client took a broker for silent when its heartbeats [waited in a slow link's queue](bugs/holder-that-pauses-briefly-loses-its-name.md), and hung up. The broker took that for a death, and gave the name away after 0.5 s.
Waiting longer at either end would slow every failover. So the client fails over as before, but keeps the old connection and sends signs of life on it until its publishers are open again.
It lets go after 15 s, and at once if a broker refuses it, since the old connection may be what fills its quota.

## Tests and cost

`AThrottledHolder.*`, `SignsOfLife.AreHeardIf...` and `Standby.LeavesAHolderAloneThatHears...` were expected failures, or assumed the pause. `AFullQueue.*`, `AskedToResend.*` and `ASilentBroker.*` are new.
`paused_`, `cut_short_if_throttled`, both `note_unread`, `is_stalled` and `report_paused_connections` are gone.

A throttled publisher reports that it was disconnected and connected each time that it resends, and each costs the stream an entry. The line is first come, first served, so a publisher with a megabyte to send waits for the windows of all who are ahead.
A client of 0.3.0 that destroys a publisher in the very turn in which it reads the Redirect leaves the name held until its connection closes or goes silent. That delays a standby.
