"""The client of a selex cluster's margin service.

with selex.Client("cluster", "cluster/clients/firm-100.key") as client:
    print(client.call(selex.GetMargin(portfolio=0)).margin.excess)
"""

from selex.client import AsyncClient, Client, PreparedRequest
from selex.errors import (
    ConfigurationError,
    ExpiredError,
    OutcomeUnknownError,
    OverloadedError,
    RejectedError,
    SelexError,
    UnauthorizedError,
)
from selex.operations import (
    AdjustCollateral,
    BookTrade,
    CheckOrder,
    GetGroupMargin,
    GetMargin,
    GetPositions,
    OpenPortfolio,
    Operation,
    PriceUpdate,
    TransferPosition,
    UpdatePrices,
)
from selex.replies import (
    Lot,
    Margin,
    MarginReply,
    OpenReply,
    OrderReply,
    PositionsReply,
    Reply,
    Status,
    TransferReply,
    WriteReply,
)

__all__ = [
    "AdjustCollateral",
    "AsyncClient",
    "BookTrade",
    "CheckOrder",
    "Client",
    "ConfigurationError",
    "ExpiredError",
    "GetGroupMargin",
    "GetMargin",
    "GetPositions",
    "Lot",
    "Margin",
    "MarginReply",
    "OpenPortfolio",
    "OpenReply",
    "Operation",
    "OrderReply",
    "OutcomeUnknownError",
    "OverloadedError",
    "PositionsReply",
    "PreparedRequest",
    "PriceUpdate",
    "RejectedError",
    "Reply",
    "SelexError",
    "Status",
    "TransferPosition",
    "TransferReply",
    "UnauthorizedError",
    "UpdatePrices",
    "WriteReply",
]
