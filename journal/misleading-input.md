# Input that is not what it looks like

**Status: stands.** A selector that would mislead its reader is refused, with the cause. What editors add to a text file unseen is ignored.

## Selectors

**Problem.** Every byte beyond ASCII counted as a letter. An entitlement `secret IS NULL` that was pasted with a byte order mark tested an attribute that no event has, and admitted
everything. A whole number beyond 64 bits was rounded, so `card = 89990000000000000001` took some 16,000 numbers.

| Option | Verdict |
|---|---|
| Read other spaces as spaces, and skip invisible characters | Not built. It guesses, and changes what stored filters mean |
| Allow only ASCII in a name without quotes | Not built. It breaks every selector in another script |
| Ask ICU which characters make identifiers | Not built. The client library would need it too, and brokers on different systems could disagree |
| A table of the blocks that are invisible, are spaces, or look like syntax | **Kept** (`matching/filter/misleading.cpp`) |

Between quotes, whatever can be seen is data. Joiners, variation selectors and direction marks are allowed there after a character beyond ASCII, as Persian and emoji need.

A number is refused if it is whole and beyond 64 bits, or has more digits than its double gives back. Whatever a program prints for a double passes, with any number of digits.

A 20-digit STOMP header still reads as a rounded number as well as a string. Making it only a string was considered, but a stored `card = 89990000000000000001` would then miss its own card, and
`card > 0` would miss them all, in silence. So `=`, `<>` and `IN` refuse a number between 2<sup>63</sup> and 2<sup>128</sup> however it is written. A range [compares its digits](bugs/range-rounds-a-long-header.md).

**What was stored.** A filter keeps its meaning, since its owner may rely on it. Locking a tenant out for its entitlement would stop a working program at an upgrade, and leaving it as it was would keep the
leak. So such an entitlement admits what it admits both as written and as it looks, without its invisible characters, and `weir tenant list` says why it should be replaced. One with a lookalike letter or a
rounded number [has a second reading too](bugs/stored-entitlement-admits-a-rounded-number.md).

**Not covered.** A string may still hold a lookalike letter, another kind of space, or an ASCII control character, and so may an event's names. Those are data.

## Text files

**Problem.** A byte order mark made `weir pub` refuse its first line and a good credential seem revoked. A blank line was answered with an error. `weir plan` hashed the carriage return of an operator's credential.
A trace without a header lost its first row, and one with carriage returns alone lost all its rows, both in silence.

`plain_line` in `base/text.h` now serves every reader. OpenSSL takes such PEM files by itself, but etcd does not, so the launcher hands it plain copies in memory. UTF-16 is not decoded: it is refused.

| Kind | Test |
|---|---|
| Selectors | `MisleadingSelector.*`, `OpeningTest.StoredFiltersAreLoadedThough...` |
| Text files | `tests/end_to_end/text_files_test.py`, `Trace.IsTheSameAsAnEditorSavesIt`, `Trace.NoRowPassesForTheHeader` |
