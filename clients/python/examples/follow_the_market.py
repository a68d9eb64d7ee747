"""Watches one symbol through a narrow band of prices, and moves the band as the market moves.

    python follow_the_market.py AAB --server 127.1.0.1:7400

The feed must be published with the key `symbol`. The brokers send only trades inside the band, and say when the price
leaves it. A snapshot then tells where it has gone.
"""

import argparse

import weir

BAND = 1  # The id of our one subscription.


def follow(session: weir.Session, symbol: str, reach: float) -> None:
    """The band reaches that fraction of the price to either side."""
    any_price = f"symbol = {weir.quote(symbol)}"
    session.ensure(BAND, any_price, snapshot=True)
    centre: float | None = None
    is_moving = True  # What comes before the answer is out of date, since a snapshot follows that.
    is_in_band = False
    while True:
        match session.receive():
            case weir.Answer(error=weir.Refused() as refusal):
                raise refusal
            case weir.SnapshotEnd() if is_in_band or centre is None:
                pass
            case weir.SnapshotEnd() | weir.Left() if not is_moving:  # The price is outside the band, so ask where it is.
                centre, is_moving = None, True
                session.modify(BAND, any_price, snapshot=True)
            case weir.Answer():
                is_moving = is_in_band = False
            case weir.Event() as trade if not is_moving and "price" in trade.attributes:
                price, is_in_band = float(trade["price"]), True
                if price != centre or not isinstance(trade, weir.Snapshot):
                    print("price", trade.id, price, flush=True)
                if centre is None or abs(price - centre) > centre * reach / 2:
                    centre, is_moving = price, True
                    band = f"{any_price} AND price BETWEEN {price * (1 - reach):.4f} AND {price * (1 + reach):.4f}"
                    session.modify(BAND, band, snapshot=True, leaves=True)


def main() -> None:
    parser = argparse.ArgumentParser(description="Follows one symbol's price with a moving filter.")
    parser.add_argument("symbol")
    parser.add_argument("--percent", type=float, default=1, help="how far the band reaches either side")
    parser.add_argument("--server", default="", help="HOST:PORT,... (default: a cluster on this machine)")
    parser.add_argument("--session", default="", help="a name under which to resume after a restart")
    options = parser.parse_args()
    with weir.Session(options.server, options.session) as session:
        follow(session, options.symbol, options.percent / 100)


if __name__ == "__main__":
    try:
        main()
    except KeyboardInterrupt:
        pass
