"""The dashboard in headless Chromium, against a real cluster of two regions."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from tenantshift.verification.polling import wait_until

TIMEOUT_MS = 120_000
CHROMIUM_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
SERVERS = [{"name": f"{r}-{index}", "region": r} for r in ("eu", "us") for index in range(2)]


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_shared_cluster(servers=SERVERS, orchestrator_count=1, app_server_count=0)


@pytest.fixture
def page(cluster):
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        executable = shutil.which("chromium")
        page = playwright.chromium.launch(
            executable_path=executable, args=CHROMIUM_FLAGS
        ).new_page()
        page.set_default_timeout(TIMEOUT_MS)
        errors, request_urls = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: request_urls.append(request.url))
        url = cluster.run_json("dashboard")["url"]
        page.goto(url)
        yield page
        page.unroute_all(behavior="ignoreErrors")
    assert errors == []
    assert all(request_url.startswith(url.partition("#")[0]) for request_url in request_urls)


def click_button(scope, name):
    scope.get_by_role("button", name=name, exact=True).click()


def test_drain_in_another_region_is_previewed_paused_and_cancelled(cluster, page):
    cluster.create_tenants("us-0", count=3)
    cluster.run_json("region", "pause", "--region", "us", "--reason", "<b>maintenance</b>")
    expect(page.get_by_role("alert")).to_contain_text("<b>maintenance</b>")
    click_button(page.get_by_role("region", name="Servers", exact=True), "us-0")
    click_button(page, "Drain…")
    expect(page.get_by_label("Confirmation")).to_contain_text("The plan has 3 moves")
    assert cluster.run_json("operations", "--region", "us") == []

    click_button(page, "Drain us-0")
    for verb, state in (("Pause", "paused"), ("Cancel", "cancelled")):
        click_button(page.get_by_label("Operations"), f"{verb}…")
        click_button(page, f"{verb} operation")
        expect(page.get_by_label("Operations").locator(".badge").first).to_have_text(state)
    assert wait_until(lambda: cluster.run_json("operations", "--state", "cancelled"), "cancelled")


def test_search_finds_a_moved_tenant_and_the_move_has_a_timeline(cluster, page):
    (tenant,) = cluster.create_tenants("eu-0")
    cluster.run_json("move", tenant, "--to", "eu-1")
    click_button(page.get_by_label("Moves"), tenant)
    expect(page.get_by_label("Timeline")).to_contain_text("handed off")
    click_button(page, "Close")
    expect(page.locator("#summary")).to_contain_text("p50")
    page.get_by_label("Find a tenant").fill(tenant.upper())
    click_button(page.locator("#search-results"), tenant)
    expect(page.get_by_label("Details")).to_contain_text("Servereu-1Epoch2")


def test_wrong_token_is_asked_for_again_and_read_only_token_cannot_drain(cluster, page):
    expect(page.locator(".cell")).to_have_count(len(SERVERS))
    page.evaluate("sessionStorage.clear()")
    page.reload()
    page.get_by_label("Token").fill("wrong")
    click_button(page, "Sign in")
    expect(page.get_by_text("The token was not accepted.")).to_be_visible()
    page.get_by_label("Token").fill(cluster.run_json("token", "show", "read-only")["token"])
    click_button(page, "Sign in")
    page.locator(".cell").first.click()
    click_button(page, "Drain…")
    click_button(page, "Drain eu-0")
    expect(page.get_by_label("Confirmation")).to_contain_text("read-only token cannot")


def test_region_that_is_down_is_reported(cluster, page):
    cluster.get_process("orchestrator-us-0").kill()
    expect(page.get_by_role("alert")).to_contain_text("Region us is unavailable")
    expect(page.get_by_role("status")).to_have_text("live")
    cluster.start()
    expect(page.locator("#notices")).not_to_contain_text("unavailable")


def test_3000_servers_are_drawn_and_filtered(page):
    def multiply_servers(route):
        server = route.fetch().json()[0]
        route.fulfill(json=[server | {"name": f"{server['region']}-{n}"} for n in range(1500)])

    page.route("**/v1/servers", multiply_servers)
    expect(page.locator(".cell")).to_have_count(3000)
    page.get_by_label("Filter servers").fill("us-1499")
    expect(page.locator("#servers tbody tr")).to_have_count(1)
