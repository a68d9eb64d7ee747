# Fencing a deposed edge at the source

**Problem.** A deposed edge must deliver nothing that was published after another process took its session. The
[lease](bugs/slow-clock-prolongs-a-lease.md) kept that promise by holding every batch until the backups of all the edge's groups had
answered a later question. Timing each hop of Tidewater on 9 brokers showed that to be the largest single wait: 11.7 ms of a calm
delivery with TLS and 59.8 ms in a burst. It took four to seven turns of two busy brokers, and copied every batch once more.

| Option | Cost on an event's path | Verdict |
|---|---|---|
| A lease that reaches into the future | None | It trusts the edge's clock, and a story breaks it |
| Ask the backup after each batch has arrived | p99 110 ms, against 52 without it | What we had |
| Fence in the client | None | A process that is cut off hears only from its deposed edge |
| No fencing | None | Five stories in `deposed_edge_test.cpp` fail |
| Put the takeover in each batch | A few bytes, and code in replays, relay caches, gaps and proxies | Correct, but in five places |
| **Log the takeover in every stream, and carry it on links** | One comparison for each frame | Chosen |

**Gain by itself.** Tidewater on 9 brokers with TLS, three alternating runs of 10 s on a quiet machine: p50 fell from 19-24 ms to 12.8-14.3, and
p99 from 117-139 to 76-100. That is less than the trial's 52 ms. The changes' p99 hardly moved (193-229 to 184-205), since queues for the broker's one thread
were the rest.

**Why it works.** The deposed edge needs the streams for anything new, so they can tell it. A new process is answered only after every
stream has saved the takeover. Any later event is therefore sent by a broker that knows of it, and a link sends what it has not yet
carried ahead of its next frame. That rule is in one place, `PeerGossip::output`, and so covers replays, caches and proxies alike.

**What was not obvious.** The model (`tests/model/takeover.pml`, 19.8 million states) catches nine shortcuts. Others came from reading:

- An open did not wait for a fence, and a deletion never sent one. Delaying only the deletion's answer fails, because the name is unbound
  meanwhile and any broker answers the retry. Both are turned away before they do anything.
- Epochs start again when a group is founded anew after etcd's loss, so an old row would depose it for ever. Rows hold revisions.
- A primary that only replaces its backup gets a new placement too. A row is added only on beginning to lead.
- The table of a stream shows unsaved entries, so a second fence finds nothing to log. Every marker waits for the latest note.
- The note is appended on an exhausted disk too, or nobody could delete the session that had filled it.
- A story lost both holders of a group and of a stream, recovered the group, and could then open nothing. An operator's order says that
  the old holders are gone, so a forced takeover is logged in the streams but not waited for.
- The simulator's `fencing` check looked only at changes. It now looks at deliveries too.

**Price.** Each takeover costs one fence and one small entry in each stream. If a group fails over while a stream is down, it takes no new
process and deletes no session until the stream is back. Such a process could not have been served anyway, but a deletion could.
A stream that goes back to two old disks can forget a takeover.

**An older bug that the new timing showed.** In `DisksWithLittleToSpare`, a disk ran out while 900 small sessions returned after a handover.
A draft of a snapshot took eight sessions every 4 ms, so it lasted five rounds of housekeeping. The notes of the returning sessions
joined it, were written twice, and took 35 KB where the draft's margin was 19. The first guess was that the draft had yielded to events,
which explains only one of those rounds. On a full disk a draft now writes 32 KiB in each step, and does not yield.
