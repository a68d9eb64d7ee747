# The upgrade dropped the values of text keys that spell one number

**How it showed.** A table with the keys `250`, `250.0` and `250.00` had three last values in 0.2.0, and one after the upgrade. So
had `true`, `True` and `TRUE`. New events merged them too. No release had this bug.

**Cause.** The [fix for keys from tables](key-loaded-from-csv-is-never-replaced.md) compared two untyped texts by their spelling
only if they were fractions.

**Fix.** Two texts are the same key only if they are spelled alike, which is the rule of 0.2.0. Each is still equal to the typed
number.

**Test.** `LastValuesTest.UntypedTextIsTheSameKeyAsItsStringAndAsItsNumber`.

**Found by** two independent tests of that fix.

**Cost.** None. Differently spelled texts stay apart, as in 0.2.0.
