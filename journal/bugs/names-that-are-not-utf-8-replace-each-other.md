# Names that were not UTF-8 replaced each other

**How it showed.** In Python and Java, attributes named `caf\xe8` and `caf\xe9` became one. Python also lost such a name's bytes
when it published an event that needed converting, as one with a `None` does.

**Cause.** Both names read as `caf` and U+FFFD, and were keys of one map. Joining a name to its prefix made a plain string of it.

**Fix.** A name that is not UTF-8 gains U+FFFD until it differs from the others. Python keeps its bytes when it joins names, and
Java gives them in `Event.nameBytes`.

**Test.** `test_what_goes_in_by_any_door_comes_out_of_every_other`.

**Cost.** None.

**Found by** that test, when it was first run.
