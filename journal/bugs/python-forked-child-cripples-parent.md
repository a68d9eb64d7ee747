# A forked child's exit slowed its parent's clients

**How it showed.** After a child called `sys.exit()`, the parent's round trip went from 3 ms to 350 ms for good.

**Cause.** The child's destructors took the parent's sockets out of the epoll instance that the two share, and then
waited for a thread that the child does not have.

**Fix.** The library notices a fork. A child destroys nothing of a threaded client, and never removes a socket from an
inherited epoll instance. In Python the child's copies have ended, so that it cannot take the parent's wake-ups. The
parent shuts a socket down before closing it, since the child may still have the descriptor.

**Test.** `Api.AForkedChildThatDestroysAClientLeavesItsParentsAlone`, and
`check_that_a_forked_child_leaves_its_parents_channels_alone` among the Python cases.

**Cost.** The child keeps the memory and descriptors of a threaded client until it exits.

**Found by** the independent review of `6f17164`.
