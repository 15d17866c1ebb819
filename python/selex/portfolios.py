"""What the clients need to list an owner's portfolios and deficits."""

from collections.abc import Iterable
from dataclasses import dataclass

from selex.errors import RejectedError
from selex.replies import Name, PortfolioMarginReply

MarginResult = PortfolioMarginReply | RejectedError


@dataclass(frozen=True, slots=True)
class Deficits:
    """`replies` are of the portfolios whose equity is below their requirement, by largest deficit.

    `failures` has the portfolios whose margin is unknown, such as for a missing risk array.
    """

    replies: list[PortfolioMarginReply]
    failures: dict[Name, RejectedError]


def collect_deficits(results: Iterable[tuple[Name, MarginResult]]) -> Deficits:
    deficits = Deficits([], {})
    for name, result in results:
        if isinstance(result, RejectedError):
            deficits.failures[name] = result
        elif result.margin.equity < result.margin.requirement:
            deficits.replies.append(result)
    deficits.replies.sort(key=lambda reply: reply.margin.equity - reply.margin.requirement)
    return deficits
