# An attribute could pose as the payload

**How it showed.** `weir sub --json` printed an attribute named `$payload` as the event's payload.

**Cause.** JSON uses that key for the payload, but nothing kept an attribute from having it as its name.

**Fix.** `validate_event`, which the library and every stream apply, refuses the name with `invalid_event`.

**Test.** `Event.RefusesNanAndBadNames`.

**Cost.** The name can no longer be used. An event that was saved with it earlier is printed as before.

**Found by** the independent review of `6f17164`.
