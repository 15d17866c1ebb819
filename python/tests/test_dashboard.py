"""`selex dashboard`, in headless Chromium, against a running cluster."""

import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Cluster, start_cluster, wait_until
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
            expect(page.locator("#faulty")).to_have_text("faulty replicas: 2, beside 2 stalled")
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


def open_phone_page(page: Page, port: int) -> Page:
    assert page.context.browser is not None
    phone = page.context.browser.new_page(viewport={"width": 360, "height": 740}, is_mobile=True)
    phone.goto(f"http://127.0.0.1:{port}/")
    return phone


def test_pages_fit_a_phone(cluster: Cluster, page: Page) -> None:
    with cluster.start_server("gateway", "--key-file", cluster.get_key_path()) as port:
        assert open_phone_page(page, port).evaluate("document.documentElement.scrollWidth") == 360
    with cluster.start_server("dashboard") as port:
        phone = open_phone_page(page, port)
        expect(phone.locator("#replicas tr")).to_have_count(4)
        assert phone.evaluate("document.documentElement.scrollWidth") == 360
        assert phone.locator("#summary").evaluate("(element) => element.offsetWidth") > 300
        assert phone.locator("table").evaluate("(element) => element.offsetWidth") < 360


def test_page_shows_workers_drains_and_archivers(tmp_path: Path, page: Page) -> None:
    with (
        start_cluster(tmp_path, 4, worker_count=2) as cluster,
        cluster.start_server("dashboard") as port,
    ):
        page.goto(f"http://127.0.0.1:{port}/")
        state, events = page.locator("#replicas td").nth(1), page.locator("#events")
        expect(page.locator("#summary")).to_have_class("good")

        cluster.run_command("drain", "--replica", 0, "--worker", 1).check_returncode()
        expect(state).to_have_text("worker 1 drained")
        expect(page.locator("#notices")).to_contain_text("Drained: worker 1 of replica 0")
        expect(events).to_contain_text("worker 1 of replica 0 is drained")
        expect(page.locator("#summary")).to_have_class("warning")

        cluster.workers[0].kill()
        expect(state).to_have_text("1 of 2 workers connected")
        expect(page.locator("#summary")).to_contain_text("Replicas that lack a worker: 0.")
        expect(events).to_contain_text("replica 0: 1 of 2 workers connected")

        command = cluster.build_command("archive", "--output", tmp_path / "archive")
        with subprocess.Popen(command) as archiver:
            try:
                expect(page.locator("#notices")).to_contain_text("Archiver")
                expect(events).to_contain_text("is attached")
            finally:
                archiver.kill()
