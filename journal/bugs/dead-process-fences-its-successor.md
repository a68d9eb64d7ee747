# A dead process fenced its successor

**How it showed.** A client's link broke just after it had connected, and it was killed. Its successor opened the name. The link
healed, the kernel delivered the dead process's Open, and the only live process was ended with `fenced`.

**Cause.** An Open displaced the name's holder the moment that it was read.

**Fix.** The dead process cannot have seen its successor's [claim](../../src/protocol/client/README.md#claims), so its Open now does nothing.

**Test.** `LateOpen.OfAPublisherThatHasGone...` and `LateOpen.OfASubscriberThatHasGone...`. The simulator's checker used to excuse
`fenced` whenever an earlier process had never been answered. It now does so only if that process was still there when the later
one started.

**Cost.** See [the cost of claims](fenced-publisher-takes-its-name-back.md).

**Found by** the independent review of `6f17164`.
