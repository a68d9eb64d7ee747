# `weir explain` said the opposite of what then happened

**How it showed.** It said "not be delivered" of an event that no publisher had advertised yet, and of one for an absent session
with over 32 KiB of filters. Both were delivered. It failed outright on a long filter with accents, and it printed the terminal
escapes in a tenant's filter as they were.

**Cause.** Parents are sent no summary entries outside a stream's advertisement, which it took for a refusal. It took the first
slice of a session's filters for all of them. It cut a filter in the middle of a character, and trusted filters to be printable
UTF-8.

**Fix.** Where the stream does not advertise the event, a hop passes if the summary below it or the session's filters accept the
event, since a publisher widens the advertisement before it can publish. The command reads an absent session's filters slice by
slice until one accepts the event. A broker replaces bytes that are not UTF-8 in its answer, and the command escapes control
characters.

**Test.** `test_it_is_right_about...` in `monitoring_test.py`, and `base/text_test.cpp`.

**Cost.** Explaining takes one question for each 32 KiB of an absent session's filters.

**Found by** the independent review of `6f17164`.
