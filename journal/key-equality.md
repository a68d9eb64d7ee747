# When two keys are the same

**Status: partly replaced.** A new key that would [look like another](refusing-what-looks-wrong.md) is now refused.

**The problem.** Untyped text `700` passes both `id = 700` and `id = '700'`, while the number and the string differ from each other. That equality
is not transitive, so no single encoding of a key has it. Version 0.2.0 compared untyped text by its text, and so
[never replaced it by the number](bugs/key-loaded-from-csv-is-never-replaced.md).

| Option | Why not |
|---|---|
| Compare by the number | A cell `7203` would no longer be replaced by the string `"7203"`, which works in 0.2.0. It only moves the bug |
| Compare by the spelling | The native string `"700"` and the number 700 would become one key, and one of two stored values would be lost |
| Refuse a name that mixes forms | Loading a table and then updating it from a program is the very use that people want |
| **Keep each value under its own form, and let an event replace an equal form** | Chosen. Two texts compare as they did |

The options were reasoned about, and only the last was built. All forms of a value share a stem, so they are neighbours in the table. An event whose own form
has a value needs no search, since no equal form can have one too. An event that is equal to two values is refused, because an entry holds one replaced value.

Two exceptions to the selectors' equality keep values from being lost. A code such as `007` is only text, and two texts are one key only if they are spelled alike.
The second first held for fractions alone, on the wrong guess that `250` and `250.0` always mean one thing. They may be diagnosis codes or versions, and
[the upgrade dropped their values](bugs/upgrade-destroys-last-values-of-text-keys-that-spell-one-number.md). A table that spells one number in two ways
therefore has two keys, as before, unless the column is given the type `float`.
