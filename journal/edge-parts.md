# The parts of the edge

**Status: stands.** `src/core/edge/edge.h` lists the parts.

## The problem

`Edge` had about 80 methods in six files. It shared the open fields of `Session` with three other classes, so a reader could not tell who
changed a field, and nothing smaller than a whole simulated cluster could be tested.

## The options

| Option | Outcome |
|---|---|
| Several classes that each point back to `Edge` | Rejected. Every class could still reach everything |
| Each part keeps its own table of sessions | Rejected without being measured. A delivery touches one cache line of a session and one of a connection, and separate tables would add a miss or a lookup for each part |
| One `Session` object, in which each field names the one class that may change it (`OwnedBy`) | Chosen. The hot fields stay in one cache line, and the compiler refuses a write from any other class |

Each folder is a library that links only to earlier ones. Four things are reported the other way, through callbacks that `Edge` supplies.

## What it does not give

Any part may still *read* any field, and earlier parts do read those of later ones: the `Dispatcher` reads how far a replay has got, for
example. `Session::state` is written by three parts, each for its own transitions. Parts that are to run on different threads will need
messages in place of those reads.

## The check

The simulator's traces for seeds 1 to 150 were identical before and after the split.
