# The shape of the manual

**Status: stands.** A guide explains the usual case in whole sentences. Edge cases go under their error codes, formats beside their schemas,
and exact thresholds in the journal's "rules as built" sections.

## The problem

Each fix had added a sentence where its subject was described. `docs/` reached 34,600 words, with no tutorial and no page that explained the
terms. Its sentences were compressed to keep it short, so a user met words such as "living holder" and
"break" before the task that they had come for. Repeated facts had drifted apart: a review found seven contradictions.

## The options

| Option | Outcome |
|---|---|
| Compress further | Compression was already what made the sentences hard to read |
| Delete the edge cases | Many are promises that tests check, so they must stay somewhere |
| A folder for each part: guides, operating, reference | Comments in about fifty source files name the pages. An index gives the same order at no cost |
| **Sort each fact by who needs it** | Chosen |

## What it cost

The aim was 22,000 words, and `wc -w` gives about 29,000. The guess was that edge cases made up most of the excess. But plain sentences are
longer than the shorthand that they replace, the tutorial, concepts and index are new, and tables of limits that are promised had to stay. The
pages outside the internals take about 23,000. Some 7,000 words of reference moved beside the code, so the total barely changed.

A script listed every name in code font and every figure with a unit that the old pages had and the new ones lacked. It found a few dropped
options and notices, which were put back. It cannot find a dropped condition, so the pages were also read against the list of promises.

`pasted_test.py` now compares the output of the README's and the tutorial's commands with what they show. That caught one wrong line at once:
`weir sub` says "subscribe 1 is in force" even when its argument replaces a filter.

## After the four redesigns

New features and four redesigns took `docs/` to 31,300 words, by `wc -w`. It now has about 25,000, of which some 1,500 are the bars of tables.

| Change | Words |
|---|--:|
| The architecture no longer gives durations, thresholds or every class on a path. They went stale with each change of speed, and the headers that it names have them | −1,300 |
| The glossary has only the words that no other page defines | −1,000 |
| The protocols for restores, deposed edges and etcd moved to [`src/core/README.md`](../src/core/README.md), and STOMP's rarer rules and limits to the gateway's page | −1,300, which were moved and not saved |
| Guides and runbooks leave out what a command or a notice says for itself, and their edge cases joined the error codes | −2,600 |

The aim of 22,000 is missed. What is left is mostly promised limits, the generated table of settings, and steps that an operator must
follow, so the rest could only have been had by dropping promises or by shorthand.

These details left the manual, and no other entry has them:

- A broker logs 10,000 notices of one kind at once, and then 10 a second. A credential that tries orders without the right gets one audit line in ten seconds.
- `weir recover --all` may use a third broker's copy, if every broker answers or is retired. A frozen holder asks etcd when it wakes, before it acknowledges anything.
- If all members of etcd disagree, they set their data aside and start empty.
- `weir restore --from` also leaves etcd's folders empty if an earlier release's backup does not say where etcd was.
- A tenant that was refused for memory is admitted again below 80% of `memory_limit`. One that was unloaded is kept out for `failback_delay`, and twice as long each time.
- A slow broker gives up its streams and lanes first, and then its sessions. They return after `failback_delay`, or five times that if it lacked processor time, and the wait doubles with each relapse.
- `weir status` warns of a kind of thread that is fully busy, or over 70% busy while deliveries are 250 ms behind.
