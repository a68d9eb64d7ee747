# Python's ensure() took effect before its answer

**How it showed.** Events named a subscription whose `Answer` had not yet come.

**Cause.** `ensure()` was a subscribe and then a modify. A new id took effect at the subscribe's answer, which was
hidden.

**Fix.** The protocol has a fourth kind of change, ensure. When the edge admits it, it becomes a modify if the id is
live, and otherwise a subscribe. So it has one outcome and one point at which it takes effect.

**Test.** `ChangePipelineTest.EnsureSubscribesOrModifiesAsOneRequest`, and `check_that_ensure_is_one_request` among the
Python cases.

**Cost.** Change has a new value of `op`, 3. The protocol's version is unchanged, because an older broker refuses that
value with `invalid_request`. Brokers must therefore be upgraded before clients that use it.

**Found by** the independent review of `6f17164`.
