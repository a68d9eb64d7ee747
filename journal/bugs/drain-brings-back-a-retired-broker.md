# `weir drain` brought back a retired broker

**How it showed.** Draining a broker that had been retired put it back in the membership. It was gone, so `weir status` exited 1
from then on.

**Cause.** The state `draining` cleared the flag `retired`, and every drain begins by asking for that state.

**Fix.** Only `--undo` clears the flag, and the command says that the broker had already left. `--retire` also stops if somebody
undid the drain while it waited.

**Test.** `LateOrder.ToDrainLeavesARetiredBrokerRetired`.

**Cost.** None.

**Found by** the independent review of `6f17164`.
