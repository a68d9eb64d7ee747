# Seams in the edge, the protocol and the server

**Status: stands.**

**Decision.** Files and folders are cut so that the kinds of work in the next redesign do not meet in one file. No behaviour changes.

## The problem

Of 987 commits since 0.1.0, 71 changed the one file of golden bytes, 54 `edge.cpp` and 43 `serve.cpp`. `client_messages.h` reached 261 of 837 sources.
`edge/delivery` held filters, rounds and progress. `Edge` said that it only connected its parts, but it also scheduled rounds and stored bookmarks.

## What was cut

| Was | Is | Numbers |
|---|---|---|
| `protocol/client_messages.h` | Eight headers in `protocol/client` | They reach 121 to 265 sources |
| One list of messages, and one golden file | One of each for every package of the schema | The same 103 lines |
| `edge/delivery` | `edge/filters`, `edge/rounds` and `edge/progress` | 1,454, 3,202 and 625 lines |
| `Session`'s nested structs | A header for each owner | The same layout |
| `Edge` | `Edge`, `RoundScheduler` and `Bookmarks` | `edge.cpp` fell from 403 lines to 265 |
| `server/serve.cpp` | It, with `budgets`, `options`, `resources` and `signals` | From 515 lines to 290 |
| Two caches of host names, each with its threads | `dns::Resolver` | 15 lines fewer, and its first tests |

`edge/backup` is `edge/warm_index`. A log's `Standby` is its `PassiveRole`, and the index's `Bursts` is its `BurstPrefetcher`. The three types called `Version` are
`FilterVersion`, `wire::ProtocolVersion` and `Takeovers::Generation`.

## How we know that nothing changed

A seed of the simulator replays exactly. Seeds 1 to 20 were run with `--trace --frames`, plainly and with each of `--keys`, `--sites`, `--forks` and `--small-disks`, on 0.3.0 and
after the last cut. All 100 traces were the same byte for byte. The simulator has neither the server nor the resolver, so for those there are only their unit and end-to-end tests.

The resolver differs in two small ways. A broker now remembers an address by its host, not by host and port. And a client moves on from the address at which it failed,
where it used to count failures, so a very late failure can move a name on once more.

## Options

| Option | Verdict |
|---|---|
| Keep `client_messages.h`, as a header that includes the others | Not kept. Everything would go on including it |
| `between_rounds(task)` queues the task for the next gap | Not built. Its four callers need the result at once, as when a session stops. It waits for the workers and runs the task |
| One call that takes all gathered requests, in place of the five places that take some | Not built. Two take changes, two confirmations and one both, so it would change the order of work |
| A struct for every owner's fields in `Session` | Not built for the first two cache lines. Their fields are packed across seven owners, and structs would pad them |
| c-ares for both resolvers | Not tried. It would add a dependency to the client's archive, to save about 100 lines |

## Wrong guesses, and the cost

- Splitting the header was meant to shorten builds, and it hardly does. `opening.h` still reaches 248 sources, since most of the core includes something that names an `Open`. What it saves is conflicts.
- The edge's new struct was first called `SessionOptions`, which is also a public type of the client in the same namespace. A program with both would have broken the one-definition rule. It is `RequestedOptions`.
- The tests of `quotas`, `rounds` and `retention` share a fixture that needs `progress`, which their libraries do not. `weir_library` has `TEST_USES` for that.
- A round now makes a few virtual calls to its `Listener`, and one for each batch. That was not measured.
