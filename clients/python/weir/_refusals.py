"""Keeps a publisher's refusals until the application has been told of them."""

import weakref

from ._values import Receipt, Refused

FEWEST_TO_PRUNE = 1024
Untold = dict[Refused, tuple[int, weakref.ref[Receipt]]]


class Refusals:
    """The refusals that neither `wait` nor `flush` has raised, oldest first, with their events' numbers and receipts.

    A signal handler that uses the publisher may change `untold` during any loop here, so each loop goes over a copy.
    """

    def __init__(self) -> None:
        self.untold: Untold = {}
        self._prune_at = FEWEST_TO_PRUNE

    def raise_one(self, refusal: Refused) -> None:
        if refusal in self.untold:
            del self.untold[refusal]
        raise refusal

    def raise_first(self, through: int, untold_at_start: Untold) -> None:
        """Ends a flush of the events up to `through`. One refusal stands for all of theirs.

        `untold_at_start` is what `untold` was when the flush began. Flushes that overlap therefore all raise.
        """
        due = [refusal for refusal, (number, _) in (untold_at_start | self.untold).items() if number <= through]
        while due:
            seen = self.untold.copy()
            later = {refusal: event for refusal, event in seen.items() if event[0] > through}
            if self.untold == seen:
                self.untold = later
                raise due[0]

    def prune(self) -> None:
        """Nobody can wait for a receipt that has been dropped, so the first and last of those can stand for the rest."""
        if len(self.untold) < self._prune_at:
            return
        dropped = [refusal for refusal, (_, receipt) in self.untold.copy().items() if receipt() is None]
        for refusal in dropped[1:-1]:
            self.untold.pop(refusal, None)
        self._prune_at = max(FEWEST_TO_PRUNE, 2 * len(self.untold))
