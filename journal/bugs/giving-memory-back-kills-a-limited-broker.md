# Giving memory back used up the address space

**How it showed.** An almost empty broker under `ulimit -d` or `-v` grew to its limit while idle, and exited when it next needed a
thread.

**Cause.** The heap finds its free runs by allocating them. If there were none, those allocations took new address space, which is
never returned. Nothing caught a failure to start a thread.

**Fix.** The search may no longer grow the heap, and what it borrows is not read as memory in use. A broker that cannot start a
thread does without: it writes to sockets and reads its disk on the event loop, fails the one look-up of a host name, or answers
the console with `unavailable`. It tries again the next time.

**Test.** `Heap.TakesNoAddressSpaceToGiveBack` and
`EventLoopTest.WritesAndDialsFailNoWorseThanAConnectionWhenNoThreadCanBeStarted`.

**Cost.** None.

**Found by** the independent review of `6f17164`.
