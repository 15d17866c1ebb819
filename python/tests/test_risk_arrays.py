"""Options, risk arrays, expiry and legs, on the example book."""

from datetime import date
from decimal import Decimal
from pathlib import Path

import pytest
from harness import start_cluster

import selex

BOOK_DIRECTORY = Path(__file__).parents[2] / "examples" / "options"


def test_doubtful_arrays_need_confirmation_and_keep_the_tail_count(tmp_path: Path) -> None:
    source = tmp_path / "arrays.csv"
    rows = (BOOK_DIRECTORY / "risk_arrays.csv").read_text().splitlines(keepends=True)
    source.write_text("".join(rows[:-1]))
    with start_cluster(tmp_path, 4, "--import", BOOK_DIRECTORY, "--tail-count", "1") as cluster:
        administrator = selex.Client(cluster.directory, cluster.get_key_path("administrator"))
        with pytest.raises(selex.RejectedError, match="option CLZ35-C75 needs a row"):
            administrator.upload_risk_arrays(source)
        with pytest.warns(UserWarning, match="CLZ35-C75"):
            version = administrator.upload_risk_arrays(source, confirm=True)
        assert version.summary and version.summary.endswith("the mean of the worst 1.")


def test_option_is_listed_margined_traded_and_expired(tmp_path: Path) -> None:
    source = tmp_path / "arrays.csv"
    source.write_text(
        (BOOK_DIRECTORY / "risk_arrays.csv").read_text() + "NEW,USD" + ",-1" * 80 + "\n"
    )
    with start_cluster(tmp_path, 4, "--import", BOOK_DIRECTORY) as cluster:
        house = selex.Client(cluster.directory, cluster.get_key_path())
        administrator = selex.Client(cluster.directory, cluster.get_key_path("administrator"))
        with pytest.raises(selex.RejectedError, match="rows"):
            administrator.upload_risk_arrays(source, row_count=9)
        administrator.upload_risk_arrays(source, row_count=8)
        expiry = date(2035, 12, 21)
        house.call(
            selex.ListInstrument(
                instrument="NEW",
                type="call",
                currency="USD",
                price=2,
                multiplier=50,
                risk_class="OPTIONS",
                expiry=expiry,
            )
        )

        legs = [
            selex.Leg(instrument="NEW", quantity=7, price=2),
            selex.Leg(instrument="NEW", quantity=-2, price=2),
        ]
        check = house.call(selex.CheckTrades(portfolio="GSI-HOUSE-01", trades=legs))
        assert check.margin is not None
        assert (check.risk_array_version, check.margin.requirement) == (2, Decimal("205881.50"))
        order = house.call(selex.ReserveLegs(portfolio="GSI-HOUSE-01", order_id=1, legs=legs))
        assert (order.status, order.margin.reserved) == ("applied", 5)
        trade = selex.ClearLegs(
            buyer="GSI-HOUSE-01", seller="NTC-HOUSE-01", trade_id=1, legs=legs, buyer_order_id=1
        )
        assert house.call(trade).buyer_margin == check.margin
        booked = house.call(selex.GetTrade(portfolio="NTC-HOUSE-01", trade_id=1)).trade
        assert booked and booked.legs[1] == selex.TradeLeg("NEW", 2, Decimal(2))

        final_prices = [selex.PriceUpdate(instrument="NEW", price=3)]
        house.call(selex.ExpireInstruments(prices=final_prices, confirm=True))
        instrument = house.call(selex.GetInstrument(instrument="NEW"))
        assert (instrument.is_option, instrument.is_expired, instrument.expiry) == (
            True,
            True,
            expiry,
        )
        assert house.call(selex.SettlePortfolio(portfolio="GSI-HOUSE-01")).amount == 5 * 50
