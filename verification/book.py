"""The random futures book that a run starts from, and its files for `selex init --import`."""

import csv
import random
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from decimal import Decimal
from pathlib import Path
from typing import Literal

from blake3 import blake3

from risk import (
    SCENARIO_COUNT,
    VALUES_PER_DOLLAR,
    Balance,
    Instrument,
    Market,
    RiskArrays,
    RiskClass,
    format_amount,
    round_up,
)

# So many that a checkpoint merges only some of its delta tables into their base tables.
PORTFOLIO_COUNT = 3000
LARGE_PORTFOLIO_COUNT = 200
OWNER = 100
# A firm without the role `trade_source`, which owns one portfolio.
OTHER_OWNER = 101
OTHER_PORTFOLIO = "GSI-0005"
# A firm with the role `reduce_only`, which owns one portfolio.
RESTRICTED_OWNER = 102
RESTRICTED_PORTFOLIO = "GSI-0007"
FIRM, OTHER_FIRM, HOUSE = f"firm-{OWNER}", f"firm-{OTHER_OWNER}", "clearing-house-1"
RESTRICTED_FIRM = f"firm-{RESTRICTED_OWNER}"
FIRM_IDS = {FIRM: OWNER, OTHER_FIRM: OTHER_OWNER, RESTRICTED_FIRM: RESTRICTED_OWNER}
# The owners of the portfolios that `OWNER` does not own.
OTHER_OWNERS = {OTHER_PORTFOLIO: OTHER_OWNER, RESTRICTED_PORTFOLIO: RESTRICTED_OWNER}
# Portfolios 2i and 2i + 1 are imported with opposite sides of this trade.
IMPORTED_TRADE_ID = "I-0"
# The four high bits of a table node's identifier.
TABLE_NODE_KIND = 0b1011
# The identifiers of one table's nodes differ only in this many low bits.
NODE_INDEX_BIT_COUNT = 25
PLACEMENT_HASH_MULTIPLIER = 0x9E3779B97F4A7C15
# About 2,000 further entries fill a table's root.
HOT_TABLE_ENTRY_COUNT = 25_000
# Each symbol's typical price, tick, multiplier and risk class. `CLK7` trades around 0.
CONTRACTS = {
    "ESH7": ("60.25", "0.25", 5, "EQUITY"),
    "NQH7": ("214.75", "0.25", 2, "TECHNOLOGY"),
    "ZNH7": ("110.515625", "0.015625", 3, "RATES"),
    "ZFH7": ("107.2578125", "0.0078125", 3, "RATES"),
    "6JH7": ("0.0064325", "0.0000005", 12500, "CURRENCIES"),
    "CLG7": ("71.43", "0.01", 4, "ENERGY"),
    "CLK7": ("0", "0.01", 100, "ENERGY"),
}
# The traffic lists these options once risk arrays are in force.
OPTIONS = [f"ESH7-C{strike}" for strike in range(60, 66)]
OFFSET_GROUPS = {
    "EQUITY": "INDEXES",
    "TECHNOLOGY": "INDEXES",
    "RATES": None,
    "CURRENCIES": None,
    "ENERGY": None,
}


def get_portfolio_name(index: int) -> str:
    return f"GSI-{index:04}"


def compute_portfolio_number(name: str) -> int:
    """Returns the number of the portfolio's object, which is another notation of its name."""
    parts = (b"selex margin portfolio", name.encode())
    digest = blake3(b"".join(len(part).to_bytes(4, "little") + part for part in parts)).digest()
    return int.from_bytes(digest[:8], "little") % 2**63


def get_max_initial_lot_count(index: int) -> int:
    return 900 if index < LARGE_PORTFOLIO_COUNT else 20


def generate_price(generator: random.Random, instrument: str) -> Decimal:
    price, tick, _, _ = CONTRACTS[instrument]
    return Decimal(price) + generator.randint(-12, 12) * Decimal(tick)


def generate_shocks(generator: random.Random, count: int = SCENARIO_COUNT) -> list[int]:
    shocks = [-900, 800, *(generator.randint(-1500, 1500) for _ in range(count - 2))]
    return generator.sample(shocks, count)


def generate_arrays(number: int) -> RiskArrays:
    """Versions differ in their length, their tail and the futures that they leave out."""
    generator = random.Random(number)
    scenario_count = generator.choice([16, 251, 2500])
    names = [*OPTIONS, *generator.sample(list(CONTRACTS), len(CONTRACTS) - 2)]
    profits = {
        name: [round(generator.gauss(0, 1200)) for _ in range(scenario_count)] for name in names
    }
    return RiskArrays(number, generator.choice([1, 3, scenario_count // 10]), profits)


@dataclass
class Lot:
    instrument: str
    quantity: int
    price: Decimal
    trade_id: str | None = None


@dataclass
class Trade:
    lot: Lot
    kind: Literal["booked", "cleared", "imported"]
    # The other portfolio of a cleared trade.
    counterparty: str | None = None
    is_cancelled: bool = False
    # Whether its lot was ported or closed out.
    is_moved: bool = False
    # Whether an earlier release booked or imported it, so that its lot records no credit.
    is_old: bool = False
    # Whether nothing records its credit, since an earlier release imported it.
    has_unknown_credit: bool = False


@dataclass
class Portfolio:
    name: str
    owner: int = OWNER
    balance: Balance = field(default_factory=Balance)
    lots: list[Lot] = field(default_factory=list)
    trades: dict[str, Trade] = field(default_factory=dict)
    # Each trade's part of the pending credit.
    credits: dict[str, int] = field(default_factory=dict)
    unreported_amount: int = 0
    # Whether a settlement has paid a pending credit since the latest applied write.
    has_newly_settled_credit: bool = False
    # Whether a settlement has started since the latest applied write.
    has_new_settlement: bool = False
    # The unreported amount after the latest applied write.
    stored_unreported_amount: int = 0


def generate_book(seed: int) -> tuple[Market, dict[str, Portfolio]]:
    """Returns barely covered portfolios, some of several pages."""
    generator = random.Random(seed)
    market = Market(
        {
            name: Instrument(Decimal(price), multiplier, 50 * Decimal(tick), risk_class)
            for name, (price, tick, multiplier, risk_class) in CONTRACTS.items()
        },
        {
            name: RiskClass(generate_shocks(generator), group, 500)
            for name, group in OFFSET_GROUPS.items()
        },
    )
    portfolios = [Portfolio(get_portfolio_name(index)) for index in range(PORTFOLIO_COUNT)]
    for index, portfolio in enumerate(portfolios):
        portfolio.owner = OTHER_OWNERS.get(portfolio.name, OWNER)
        balance = portfolio.balance
        for lot_index in range(generator.randint(1, get_max_initial_lot_count(index))):
            name, quantity = generator.choice(list(CONTRACTS)), generator.choice([-9, -2, 3, 8])
            lot = Lot(name, quantity, generate_price(generator, name), trade_id := f"I-{lot_index}")
            if index % 2 and trade_id == IMPORTED_TRADE_ID:
                other_side = portfolios[index - 1].lots[0]
                lot = replace(other_side, quantity=-other_side.quantity)
            portfolio.lots.append(lot)
            portfolio.trades[trade_id] = Trade(lot, "imported")
            balance.positions[lot.instrument] += lot.quantity
            instrument = market.instruments[lot.instrument]
            balance.cost += lot.quantity * instrument.compute_value(lot.price)
        excess = market.value_balance(balance).compute_excess()
        balance.collateral = round_up(max(0, -excess)) + 1000 * VALUES_PER_DOLLAR
    return market, {portfolio.name: portfolio for portfolio in portfolios}


def write_import(seed: int, directory: Path) -> None:
    market, portfolios = generate_book(seed)
    shock_columns = ",".join(f"shock_{index + 1}_bp" for index in range(SCENARIO_COUNT))
    tables: dict[tuple[str, str], Iterable[Iterable[object]]] = {
        ("clients", "client,name,roles"): [
            (OWNER, FIRM, "firm,trade_source"),
            (OTHER_OWNER, OTHER_FIRM, "firm"),
            (RESTRICTED_OWNER, RESTRICTED_FIRM, "firm,trade_source,reduce_only"),
        ],
        ("portfolios", "portfolio,owner,collateral,currency"): (
            (name, portfolio.owner, format_amount(portfolio.balance.collateral), "USD")
            for name, portfolio in portfolios.items()
        ),
        ("positions", "portfolio,instrument,quantity,price,trade_id"): (
            (name, lot.instrument, lot.quantity, f"{lot.price:f}", lot.trade_id)
            for name, portfolio in portfolios.items()
            for lot in portfolio.lots
        ),
        ("prices", "instrument,price,multiplier,price_floor,risk_class"): (
            (name, *vars(instrument).values()) for name, instrument in market.instruments.items()
        ),
        ("scenarios", f"risk_class,offset_group,price_band_bp,{shock_columns}"): (
            (name, it.offset_group, it.price_band_bp, *it.shocks_bp)
            for name, it in market.risk_classes.items()
        ),
    }
    directory.mkdir()
    for (name, header), rows in tables.items():
        with open(directory / f"{name}.csv", "w", newline="") as file:
            csv.writer(file).writerows([header.split(","), *rows])


def write_hot_table(directory: Path) -> None:
    """Adds trades that no request names to an import. They nearly fill the table of portfolio 0."""
    number = compute_portfolio_number(get_portfolio_name(0))
    table = TABLE_NODE_KIND << 60 | number * PLACEMENT_HASH_MULTIPLIER % 2**64 >> 4
    root = table >> NODE_INDEX_BIT_COUNT << NODE_INDEX_BIT_COUNT | 1
    # The keys decide when pages split, so they are the same in each run.
    generator = random.Random(1)
    # Only an export may have retained trades.
    (directory / "manifest.toml").write_text(
        f'format_version = 5\nheight = 0\nsequence = 0\nroot = "{"0" * 64}"\n'
        "price_version = 0\nlogic_version = 1\n"
        "[omitted]\nidempotency_keys = false\nreservations = false\n"
    )
    with open(directory / "retained_trades.csv", "w") as file:
        file.write("key,instrument,quantity,price,state\n")
        for _ in range(HOT_TABLE_ENTRY_COUNT):
            file.write(f"{root:016x}{generator.randbytes(12).hex()},ESH7,1,60.25,booked\n")
