# Exact positions, and confirming in one place

## The problem

Brokers stored a session's progress only at checkpoints, which are up to 32 KiB of events apart. Python and `weir sub` take confirmations event by event, and each had its own way of closing between
two checkpoints, which was to hang up. A program that took five events of a backlog in each run [never got beyond them](bugs/python-repeats-confirmed-events-after-a-clean-close.md).

## Options

None but the chosen one was built, and none was timed.

| Option | Why not |
|---|---|
| A checkpoint after each event | An offset names an entry, which holds many events. Each checkpoint also keeps a vector of offsets at the edge |
| Count the deliveries since the last checkpoint | A replay interleaves the streams differently, so a count names other events |
| Read the position from the table that drops duplicates | It has what was delivered and not what was confirmed, and it keeps no order by which to forget publishers |
| **The last confirmed number of each publisher** | Chosen. The gateway had this bookmark already, so nothing stored changes |

## As built

`Confirmations` (`src/client/confirmations.h`) notes the deliveries between the application's checkpoints, and adds the confirmed ones to each session's bookmark. The next process loads the bookmark into
the table that drops duplicates, so skipping costs nothing for each event. A client without `on_checkpoint` notes nothing unless its callbacks have been slow.

- An event and its leave share a number, so leaves have lines of their own. Otherwise confirming the event would skip its leave.
- A Confirm covers a whole connection. A stopped session drops its events, so no later checkpoint is confirmed there until it has left.
- A confirmed checkpoint is no reason to forget a line, since the broker may leave a session out of one. So a bookmark is cut only at 1 MiB, oldest first. That is 25,000 generated names, and a position is
  inexact only if more publishers than fit were heard since the broker last stored offsets. Events are then repeated, and never skipped. [Stopping says so](bugs/stop-succeeds-but-repeats-confirmed-events-of-many-publishers.md).
- A session without filters is not given its bookmark, since it may begin a replay.

## Slow callbacks

The thread that makes callbacks also did all the sending, so a slow handler held up confirmations and the answers to probes. Moving callbacks to a thread of their own would mean copying every
event. Sending between callbacks would not help with one long callback. The lock is free during a callback anyway, so a second thread looks every 100 ms, and sends what a long turn is holding up. It never reads.

## Wrong guesses

- Holding an Open back until the Welcome seemed to concern only that channel. But brokers demand rising channel numbers, so later Opens on the connection must wait too.
- One SaveBookmark at a time seemed enough. But no answer is read during a long turn, so only one was saved in each. Later ones now go ahead unanswered.
- Making every publisher's close wait for its Open held up the gateway's ERROR, since it opens a publisher ahead of a SEND that it may drop.
- Python's `flush` confirms the event that was taken last, which can surprise a program that is still handling it. It cannot wait without doing so, because a change is logged together with the progress
  before it. Raising an error instead would stop every program that handles an event, moves a filter and flushes. It stays a way of reading on.
