# Administering many tenants

**Status: stands.**

## The problem

A revoked firm left 64 sessions holding back the disks, and `weir status` named five. Prometheus needed a credential that could change quotas. No metric had a tenant, and
the log said that a tenant had changed, but not who had changed what. A firm could not see what its own sessions held.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where a list comes from | The groups' leaders, 200 sessions a page, with the groups that each leads. The command can then tell a short list from a whole one | etcd's names, which have no state or lag, and include names whose sessions are gone |
| The cursor | The last name | A session's number in its group, which would tell a tenant how many others there are |
| What a tenant's `explain` reads | Its own stored selectors | The index and summaries, whose nearest entry is somebody else's filter |
| Deleting a tenant | The command revokes, waits for every broker to confirm, deletes the sessions, and marks the record. Each step can be repeated | Having the brokers sweep, which needs a new protocol and cannot say when it is done. Removing the record, after which a stale copy of it would look newer |
| When an audit line is written | Before the order acts, and again if it fails | After it, where a crash leaves an act with no line |
| Tenants' counters | Added once for each connection in a round, and put only in the report for `/metrics` | In every report, which for 400 tenants would add about 60 KB to each poll of `weir top` |

## What a second reader found

- A tenant's `explain` ran its stored filters outside the crash guard, so a session in quarantine could have brought brokers down again. It now needs the session to be connected, and marks the step.
- Questions were limited by number alone. They run on the event loop, so they are now charged their measured time, to the tenant and to all tenants together.
- Audit lines were notices. A monitor could read them, and an administrator could use up their rate limit and then act unrecorded.
- A credential issued and revoked during a deletion could have left a session to the name's next owner. The last step now holds only if the record is unchanged.

## Widening an entitlement in place

A replay must not bring events from before the widening, so some record must say where it began.

**First try, wrong:** one offset for each stream, in the tenant's record, read just before that is written. It needs no note in any session's log.
But an edge hears of the record some milliseconds later, and until then it withholds what the old entitlement rejects. A successor that replayed that stretch
got those events for the first time, after later ones. The promise check found it (seed 455483), and a feed of 2,000 events a second showed it every time.

**Options:** hold the tenant's deliveries in a first phase (a pause for every firm, and a second record to go wrong); make every session replay from the offsets
(the same process has then seen later events already); or log for each session where it really happened. The last was chosen. A group's primary writes its own offsets
in the turn in which it hears, for every session of the tenant, and a replay uses the later of the two points. A new primary waits for its takeover's fence,
since its predecessor may have delivered further. A session whose broker fails just then gets the wider entitlement a failover later.
That was first written down as an exception, and the same seed showed that it broke the promise about events published after the command. So the command now waits until every group has saved its points.
