# Ctrl-C gave Python receipts the answers of other events

**How it showed.** After an interrupt a refused event's receipt had an ID, or `flush()` hung or raised `IndexError`.

**Cause.** Receipts were matched to answers by their place in a Python queue. An interrupt could come between queuing an
event and queuing its receipt, or discard a batch of answers.

**Fix.** One native call queues the event together with its receipt. An answer stays in the native queue until it has
been written into the receipt, and writing it twice does no harm.

**Test.** In `tests/end_to_end/python_client/cases.py`,
`check_that_an_interrupt_at_any_point_leaves_each_receipt_its_own_answer`.

**Cost.** There are two native calls for each answer.

**Found by** the independent review of `6f17164`.
