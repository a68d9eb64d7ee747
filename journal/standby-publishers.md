# Standby publishers

**Problem.** A feed handler was killed at 10,000 events a second, and its standby resumed from the last acknowledged tick. In five runs of five, 74 to 208 events were delivered twice, under new IDs. Requests
are numbered for the life of one process, so the stream could not tell that a successor's events were its predecessor's. Merely opening the standby also fenced the live handler.

## Dropping repeats

The stream keeps the highest sequence number of each name, in the note that already says whose requests an entry holds. A publisher without a sequence adds no byte to the log, and one branch for each event.

| Question | Options | Chosen, and why |
|---|---|---|
| How is a duplicate answered after a failover? | A new kind of outcome; work it out again; a refusal with a code of its own | A refusal, which the library shows as a success. Refusals are already logged, merged into runs and sent again. Working it out again is wrong, since by then the name has got beyond the events that it did save |
| A full disk | Refuse, as for others; wait | Wait. After a refusal, the next event would take the name past the hole, and a retry would be called a duplicate |
| Who checks that the number is an integer? | The stream; the library | Both. The library needs it anyway, and the stream trusts nobody |

## Waiting without fencing

| Option | Why not, or why |
|---|---|
| Redirect the standby, so that it asks again, as STOMP's ranks do | It would dial every broker in turn for hours, and learn nothing while it waits |
| A lease in etcd | The holder would need etcd to stay alive, and events never wait for etcd |
| Keep the Open waiting at the stream's primary | Chosen. Nothing is logged, and a mistake only fences a living holder, which any later process may do |

When the name is free the primary does not obey the waiting Open. It redirects it, so that only a process that is still alive takes the name.

A frozen holder keeps its connection, so it must be asked. Keep-alives from every publisher would cost a flush each, four times a second, with no standby in sight. The primary therefore probes only a holder
that is idle and has a standby. It counts unanswered probes and does not time them, so its own stall cannot depose the holder. Clients of the first release do not answer, and are not probed.

**The first design missed that a hot standby fills its window.** It publishes the same feed and is answered nothing, so at 10,000 events a second it would block after 26 s. The primary now tells it the
last *saved* number, and the library answers what lies below that by itself. An appended number would not do: if that entry were lost with the primary, the standby would have dropped the only other copy.

Half a second for a holder to reconnect is a judgement. It makes a takeover from a killed process slower than the 50 to 82 ms of an ordinary Open, and saves a living holder whose connection was reset.
A program that knows that the holder is dead can open without `standby`, and the sequence still protects it.

## When the number is lost

A stream that was started afresh forgot the number in silence, so a standby published its window again under new IDs. The number cannot be worked out from the salvaged events: the last ones may be lost
and yet have been delivered. Nor does a standby know it, since it hears only four times a second. Keeping it in etcd would be seconds stale. So the stream says `data_lost` until a person gives the number. The doubt is
stored in the name's record, or a process without a sequence would clear it by opening the name. A recovery from a copy that may be old counts too. A restart from both disks does not, or every power cut would need a person.

## Checks

The simulator's seeds have no such publisher, so they were run once with every publisher given a sequence, and made a standby whenever no other process had its name. That found that a standby called an
event outside its advertisement a duplicate. The library now checks that, and 400 seeds then passed. When the table was made to forget the number, the checker `sequence` failed the stories, as it should.
