# A drill has its own key

## The problem

A copy of a cluster had the original's key for receipts. A process that used the copy and then reached the original brought valid proof of entries that the original lacks, and everybody
there was told `data_lost`. Version 0.3.0 counted moves to new addresses in the low byte of each start's id, and ignored a later start with a higher count. That failed if the original had
restarted or moved since, and for a copy at the same addresses. On real processes, an ordinary restart of the original was enough to stop a session that had lost nothing.

## Options

| Option | Outcome |
|---|---|
| Compare the counts without the times | An original that has moved has the same count as its copy |
| A new key at every start from restored files | A later rollback of blocks to before that could not be proved by any receipt |
| A new key, and every unreadable receipt is a copy's | A receipt is also unreadable if its name has moved to another log, or if the operator's hash has changed |
| **A random branch in the key, and in the clear before the token** | Chosen |

A start of all brokers at new addresses draws a branch, and so does the first broker that enrols with a new mark of `weir restore --drill`. The membership lists the branches of the cluster's
ancestors, so a cluster that has really moved still reads its clients' receipts. A receipt of any other branch ends its bearer's channel before anything else that it says is heard. Otherwise its
claim would pass for proof that the session of that name is out of date. Forging a branch harms only the forger.

Each folder has its own mark, since `weir restore` runs on each host. The broker that draws the branch flags all other members as awaited, so a drill draws one and not one for each broker.

## What it costs

A copy's receipts and positions are eight bytes longer. A copy at the same addresses that is not declared a drill still looks like lost history, and nothing could tell the two apart.

This design [was once rejected](bugs/client-back-from-a-restore-drill-stops-every-live-session.md), because a cluster that has really moved, and is then restored to before the move, cannot read its
clients' receipts. They are told, but prove nothing to others. That is still so. It matters less now that restored files show a restore themselves, but an undeclared rollback of blocks to before a move is told only to those clients.
