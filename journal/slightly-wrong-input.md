# Input that is slightly wrong

**Status: stands.**

**Decision.** Each kind of input has one place where it is checked or cleaned. An instruction is honoured or refused. A guess about a table can be disproved by its rows, and overruled by an option.

## The problem

Files as people and other programs save them were given to real clusters of 0.3.0. Five kinds of fault showed.

| Input | What happened |
|---|---|
| A title above a table with tabs or semicolons | Each row was published as one string, with exit 0 |
| `$delete` as `1` or `"true"` | It was acknowledged, and the key stayed in every snapshot |
| A table from pandas or R, whose first column has no name | Every row was refused, and no option helped |
| A credential with the line feed of its file | It was called "wrong, or revoked" |
| A filter with an escape code, in `weir sub --list` | The terminal obeyed it |

## Instructions

`validate_event()` checks `$delete`, so every client and the stream do. It must be a boolean, spelled exactly, in an event that has a key. An ordinary event pays one comparison of a byte for
each attribute, in place of a comparison of its name with `$payload`. That was not timed.

| Option | Verdict |
|---|---|
| Honour `1` and `"true"` in the broker | Not built. The event is delivered too, and each subscriber would need the same rule. A CSV cell has no type, so there 1 and 0 become booleans |
| Reserve every name that begins with `$` | Not built. `$schema`, `$ref` and `$oid` are common in real JSON |
| Let a publisher without a key pass `$delete` on | Not kept. Whoever forgets `--name` is told "saved", and the key stays. The cost is that a bridge without a key must rename the attribute |

The same rule closed unknown fields in a line of `weir sub --stdin`, slips in STOMP's CONNECT and UNSUBSCRIBE, two types for one column, and a list of servers of which none is `HOST:PORT`.
Refusing a list for one such server was tried first, but programs that have a good server beside it work today, and a test says so.
CONNECT cannot refuse every unknown header, as SUBSCRIBE does, since clients put tokens and much else there.

## Tables

| Option | Verdict |
|---|---|
| Refuse any row that has another delimiter in it | Only in a table of one column. Elsewhere `x; y` is ordinary text |
| Find the header, and skip what is above it | Not built. It would be one more silent guess. `--skip` says it |
| Refuse a header of one name that has a space in it | Not built. `Company name` is a good header, and `Prices` is a title |
| Hold the first rows back until the header is certain | Not built. It would delay a slow feed |
| **Let the first ten rows disprove the header, and try them first on whatever has already been read** | Built. A file is refused before anything is published. A feed that arrives line by line stops at the row that shows it |

A row disproves the header if it does not fit and could itself be a wider header, or one with another delimiter. So does a first row of words with numbers under it. Naming a column in `--types` confirms the header.

Rows also get the header's other checks: UTF-8, invisible characters, and comments. Invisible characters are refused only at a cell's ends, since real text has no-break spaces and joiners within it.

Three small tables were saved in 154 ways. The first version of the checks still took a row of group headings for the header, which the rule about words and numbers then closed. These remain undetected: a title above a table of one column of
text, a title with as many cells as a table of text, a row of units, and a row of totals. Five real files of market and aircraft data gave the same counts of saved and refused rows as before. A sixth has no header, and its 24,293 rows are now saved with `--columns`.

## Secrets and printing

A credential goes through `first_word()` where it enters: the client's options and variables, STOMP's `passcode`, and HTTP's `Authorization`. One that still lacks the shape of a credential is told that, and not that it may be revoked.
OpenSSL was assumed to read any PEM file that an editor saves. But in a joined file it passes over a certificate that follows a byte order mark, so those files are made plain first.

Commands print through `tools/cli/print.h`, which escapes every argument and leaves only the format as it is. Escaping at each call had been tried, and had missed `sub --list`, an entitlement in `tenant list`, and every error's message.
A message may have several lines, as when it points into a filter, so those are indented and not escaped.
