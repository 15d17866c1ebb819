"""A read-only key lists its firm's portfolios and deficits, and cannot write."""

import asyncio
from pathlib import Path

import pytest
from harness import Cluster
from test_gateway import send_request
from test_openapi import DocumentedGateway, run_client_command

import selex


def test_read_only_key_lists_portfolios_and_deficits(
    cluster: Cluster, client: selex.Client, tmp_path: Path
) -> None:
    key_path = tmp_path / "reader.key"
    run_client_command(cluster, "add", 5000, "--new-key-file", tmp_path / "firm.key")
    run_client_command(cluster, "add-key", 5000, "--new-key-file", key_path, "--read-only")
    names = {f"P{index}" for index in range(1001)}

    async def open_portfolios() -> None:
        async with selex.AsyncClient(cluster.directory, tmp_path / "firm.key") as firm:
            await asyncio.gather(*(firm.call(selex.OpenPortfolio(portfolio=it)) for it in names))

    asyncio.run(open_portfolios())
    price = client.call(selex.GetInstrument(instrument=0)).price
    trade = {"operation": "clear_trade", "buyer": "P1", "seller": "P2", "trade_id": 1}
    client.call(trade | {"instrument": 0, "quantity": 9, "price": price, "allow_deficit": True})
    client.call(selex.AdjustCollateral(portfolio="P1", amount=1))

    with selex.Client(cluster.directory, key_path) as reader:
        with pytest.raises(selex.UnauthorizedError, match="read-only"):
            reader.call(selex.OpenPortfolio(portfolio="NEW"))
        assert sorted(reader.list_portfolios(), key=str) == sorted(names)
        deficits = reader.list_deficits()
        assert [reply.portfolio for reply in deficits.replies] == ["P2", "P1"]
        assert not deficits.failures
        with pytest.raises(selex.RejectedError, match="clearing_house"):
            reader.list_portfolios("firm-100")
    with selex.AsyncClient(cluster.directory, cluster.get_key_path()) as house:
        replies = asyncio.run(house.list_deficits(5000)).replies
        assert [reply.margin for reply in replies] == [it.margin for it in deficits.replies]

    with cluster.start_server("gateway", "--key-file", key_path, "--timeout", 60) as port:
        gateway, cursor, pages = DocumentedGateway(port), 0, list[list[dict[str, str]]]()
        description = gateway.document["paths"]["/v1/deficits"]["get"]["responses"]["200"]
        while cursor is not None:
            page = send_request(port, f"/v1/deficits?cursor={cursor}", None, {})[1]
            gateway.validate_body(page, description)
            cursor, pages = page["next_cursor"], [*pages, page["replies"]]
    assert len(pages) == 2
    assert sorted(reply["portfolio"] for page in pages for reply in page) == ["P1", "P2"]
