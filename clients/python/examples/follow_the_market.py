"""Watches one symbol through a narrow band of prices, and moves the band as the market moves.

    python follow_the_market.py AAB --price 100 --server 127.1.0.1:7400

The brokers send only trades inside the band. A modify swaps the filter with no gap and no overlap, so no trade in both
the old band and the new is missed or seen twice, even if a broker dies at that moment.
"""

import argparse
from dataclasses import dataclass

import weir

BAND = 1  # The id of our one subscription.


@dataclass(frozen=True)
class Band:
    symbol: str
    centre: float
    reach: float  # Either side of the centre, as a fraction of it.

    def filter(self) -> str:
        low, high = self.centre * (1 - self.reach), self.centre * (1 + self.reach)
        return f"symbol = {weir.quote(self.symbol)} AND price BETWEEN {low:.4f} AND {high:.4f}"

    def is_near_its_edge(self, price: float) -> bool:
        return abs(price - self.centre) > self.centre * self.reach / 2


def follow(session: weir.Session, start: Band, patience: float) -> None:
    band: Band = start
    session.ensure(BAND, band.filter())
    is_moving = True  # One change at a time: trades that are already on their way are no reason for another.
    while True:
        wanted = band
        try:
            match session.receive(timeout=patience):
                case weir.Answer(error=weir.Refused() as refusal):
                    raise refusal
                case weir.Answer():
                    is_moving = False
                    print("band ", band.filter(), flush=True)
                case weir.Event() as trade:
                    price = float(trade["price"])
                    print("trade", trade.id, price, flush=True)
                    if band.is_near_its_edge(price) or band.reach > start.reach:
                        wanted = Band(band.symbol, price, start.reach)
        except TimeoutError:  # The price may have jumped clean out of the band, so look further afield.
            wanted = Band(band.symbol, band.centre, min(2 * band.reach, 1000))
        if wanted != band and not is_moving:
            band, is_moving = wanted, True
            session.modify(BAND, band.filter())


def main() -> None:
    parser = argparse.ArgumentParser(description="Follows one symbol's price with a moving filter.")
    parser.add_argument("symbol")
    parser.add_argument("--price", type=float, default=100, help="where to start looking")
    parser.add_argument("--percent", type=float, default=1, help="how far the band reaches either side")
    parser.add_argument("--patience", type=float, default=1, help="seconds without a trade before the band widens")
    parser.add_argument("--server", default="", help="HOST:PORT,... (default: a cluster on this machine)")
    parser.add_argument("--session", default="", help="a name under which to resume after a restart")
    options = parser.parse_args()
    with weir.Session(options.server, options.session) as session:
        follow(session, Band(options.symbol, options.price, options.percent / 100), options.patience)


if __name__ == "__main__":
    try:
        main()
    except KeyboardInterrupt:
        pass
