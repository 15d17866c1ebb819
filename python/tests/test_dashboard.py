"""`selex dashboard`, in headless Chromium, against a running cluster."""

import re
import shutil
from collections.abc import Iterator

import pytest
from harness import Cluster, wait_until
from playwright.sync_api import Page, expect, sync_playwright

import selex

expect.set_options(timeout=30_000)


@pytest.fixture
def page() -> Iterator[Page]:
    chromium = shutil.which("chromium")
    if chromium is None:
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium).new_page()


def test_page_follows_the_cluster(cluster: Cluster, client: selex.Client, page: Page) -> None:
    urls: list[str] = []
    errors: list[object] = []
    page.on("request", lambda request: urls.append(request.url))
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: errors.append(message.text))

    def wait_under_load(selector: str, pattern: str) -> None:
        def has_text() -> bool:
            for portfolio in range(0, 100, 10):
                client.call(selex.GetMargin(portfolio=portfolio))
            return bool(re.search(pattern, page.locator(selector).inner_text()))

        wait_until(has_text)

    with cluster.start_server("dashboard") as port:
        page.goto(f"http://127.0.0.1:{port}/")
        expect(page.locator("#replicas tr")).to_have_count(4)
        expect(page.locator("#tolerated")).to_have_text("1 of 1")
        wait_under_load("#throughput", r"^[1-9]")
        wait_under_load("#latency", r"\d ms")
        wait_under_load("#checkpoint-age", r"\d s")
        wait_under_load("#replicas", r"[1-9]\d%")

        cluster.set_faults(1, wrong_result=True)
        wait_under_load("#replicas tr:nth-child(2)", r"demoted \(")
        expect(page.locator("#tolerated")).to_have_text("0 of 1")
        with cluster.pause_replicas([1, 2]):
            expect(page.locator("#replicas tr:nth-child(3)")).to_contain_text("unreachable")
            expect(page.locator("#summary")).to_contain_text("OUTAGE: no block is being ordered")
        with cluster.pause_replicas([0, 1, 2]):
            expect(page.locator("#summary")).to_contain_text("UNKNOWN")
            expect(page.locator("#tolerated")).to_have_text("unknown")
            expect(page.locator("#checkpoint")).to_be_empty()
        assert errors == []
    expect(page.locator("#summary")).to_contain_text("does not respond")
    assert all(url.startswith(f"http://127.0.0.1:{port}/") for url in urls)

    with cluster.start_server("dashboard") as port:
        page.goto(f"http://127.0.0.1:{port}/")
        expect(page.locator("#events")).to_contain_text("replica 1 was demoted")
        expect(page.locator("#events")).to_contain_text("OUTAGE")


def test_page_shows_stale_data_as_unknown(cluster: Cluster, page: Page) -> None:
    with cluster.start_server("dashboard") as port:
        url = f"http://127.0.0.1:{port}/"
        page.goto(url)
        expect(page.locator("#replicas tr")).to_have_count(4)
        body = page.evaluate("fetch('overview.json').then((response) => response.json())")
        body.update(age_s=10, is_stale=True)
        body["overview"]["status"].update(health={"state": "serving"}, faulty_count=0)
        body["overview"]["history"] = [
            {"time_us": time_s * 1_000_000, "requests_per_s": rate}
            for time_s, rate in [(0, 1), (1, 1), (60, None), (61, 1), (62, 1)]
        ]
        page.route(f"{url}overview.json", lambda route: route.fulfill(json=body))
        expect(page.locator("#throughput-plot")).to_have_attribute("d", "M47 0L48 0M108 0L109 0")
        expect(page.locator("#summary")).to_have_class("unknown")
        expect(page.locator("#throughput")).to_have_text("unknown")
        expect(page.locator("#tolerated")).to_have_text("unknown")
