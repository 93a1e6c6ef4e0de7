"""The dashboard in headless Chromium, against a real cluster of two regions."""

import pytest
from playwright.sync_api import expect

from tenantshift.verification.polling import wait_until
from tests.support.dashboard import click_button, open_dashboard

SERVERS = [{"name": f"{r}-{index}", "region": r} for r in ("eu", "us") for index in range(2)]


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_shared_cluster(servers=SERVERS, orchestrator_count=1, app_server_count=0)


@pytest.fixture
def page(cluster):
    with open_dashboard(cluster) as page:
        yield page


def assert_is_read_only(page):
    expect(page.get_by_text("read-only", exact=True)).to_be_visible()
    page.locator(".cell").first.click()
    expect(page.get_by_label("Details")).to_contain_text("File budget")
    expect(page.get_by_role("button", name="Drain…")).to_have_count(0)
    message = page.evaluate(
        """import("./assets/api.js")
        .then((api) => api.callApi("eu", "cordon", "POST", {servers: ["eu-0"]}))
        .catch((error) => error.message)"""
    )
    assert "read-only token cannot" in message


def test_drain_in_another_region_is_previewed_paused_and_cancelled(cluster, page):
    cluster.create_tenants("us-0", count=3)
    cluster.run_json("region", "pause", "--region", "us", "--reason", "<b>maintenance</b>")
    expect(page.get_by_role("alert")).to_contain_text("<b>maintenance</b>")
    click_button(page.get_by_role("region", name="Servers", exact=True), "us-0")
    click_button(page, "Drain…")
    expect(page.get_by_label("Confirmation")).to_contain_text("The plan has 3 moves")
    expect(page.get_by_label("Confirmation")).to_contain_text("are paused, so the drain will wait")
    assert cluster.run_json("operations", "--region", "us") == []

    click_button(page, "Drain us-0")
    expect(page.get_by_label("Confirmation")).to_be_hidden()
    click_button(page, "Close")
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
    expect(page.locator("#search-results")).to_contain_text("eu-1")
    cluster.run_json("move", tenant, "--to", "eu-0")
    expect(page.locator("#search-results")).to_contain_text("eu-0")
    page.keyboard.press("Enter")
    details = page.get_by_label("Details")
    expect(details).to_contain_text("Servereu-0Epoch3")
    expect(details.locator("tbody td:first-child")).to_have_text(["eu-0", "eu-1", "eu-0"])
    first, second, third = cluster.run_json("tenant", "show", tenant)["copies"]
    assert first["live_until"] == second["live_from"] < second["live_until"] == third["live_from"]
    click_button(details, "eu-0")
    expect(details).to_contain_text("File budget")
    page.go_back()
    expect(details).to_contain_text("Live copies")


def test_wrong_token_is_asked_for_again_and_read_only_token_cannot_drain(cluster, page):
    expect(page.locator(".cell")).to_have_count(len(SERVERS))
    page.evaluate("sessionStorage.clear()")
    page.reload()
    page.get_by_label("Token").fill("wrong")
    click_button(page, "Sign in")
    expect(page.get_by_text("The token was not accepted.")).to_be_visible()
    page.get_by_label("Token").fill(cluster.run_json("token", "show", "read-only")["token"])
    click_button(page, "Sign in")
    assert_is_read_only(page)


def test_token_url_replaces_the_token_of_an_open_tab(cluster, page):
    expect(page.locator(".cell")).to_have_count(len(SERVERS))
    base_url = page.url
    page.goto(f"{base_url}#token={cluster.run_json('token', 'show', 'read-only')['token']}")
    assert_is_read_only(page)
    assert "token" not in page.url
    page.goto(f"{base_url}#token=truncated…")
    expect(page.get_by_text("The token was not accepted.")).to_be_visible()


def test_sign_out_forgets_the_token(page):
    expect(page.locator(".cell")).to_have_count(len(SERVERS))
    click_button(page, "Sign out")
    expect(page.get_by_label("Token")).to_be_visible()
    expect(page.locator(".cell")).to_have_count(0)


def test_region_that_is_down_is_reported(cluster, page):
    cluster.get_process("orchestrator-us-0").kill()
    expect(page.get_by_role("alert")).to_contain_text("Region us is unavailable")
    expect(page.get_by_role("status")).to_have_text("partial")
    expect(page.locator("#summary")).to_contain_text("1 not current")
    page.get_by_label("Find a tenant").fill("absent")
    expect(page.locator("#search-results")).to_have_text("Region us could not be searched.")
    cluster.start()
    expect(page.locator("#notices")).not_to_contain_text("unavailable")
    expect(page.locator("#search-results")).to_contain_text("No tenant's name starts with")


def test_paused_orchestrator_makes_every_figure_unknown(cluster, page):
    expect(page.get_by_role("status")).to_have_text("live")
    with cluster.get_process("orchestrator-eu-0").keep_paused():
        expect(page.get_by_role("status")).to_have_text("disconnected")
        expect(page.locator("#servers .badge")).to_have_text(["unknown"] * len(SERVERS))
        expect(page.get_by_role("alert")).to_contain_text("does not answer")
    expect(page.get_by_role("status")).to_have_text("live")


def test_health_filter_and_preview_of_a_dead_server(cluster, page):
    cluster.get_process("us-1-0").kill()
    page.get_by_label("Filter servers").fill("unhealthy")
    click_button(page.locator("#servers"), "us-1")
    click_button(page, "Drain…")
    expect(page.get_by_label("Confirmation")).to_contain_text("is unknown")
    click_button(page, "Back")
    click_button(page, "Close")
    page.get_by_label("Filter servers").fill("healthy")
    expect(page.locator("#servers tbody tr")).to_have_count(len(SERVERS) - 1)
    cluster.start()


def test_search_results_fit_a_phone(cluster, page):
    page.set_viewport_size({"width": 390, "height": 800})
    cluster.run_json("tenant", "create", "w" * 48, "--server", "eu-0")
    page.get_by_label("Find a tenant").fill("w")
    expect(page.locator("#search-results button")).to_be_visible()
    box = page.locator("#search-results button").bounding_box()
    assert 0 <= box["x"] < box["x"] + box["width"] <= 390


def test_3000_servers_are_drawn_and_filtered(page):
    def multiply_servers(route):
        server = route.fetch().json()[0]
        route.fulfill(json=[server | {"name": f"{server['region']}-{n}"} for n in range(1500)])

    page.route("**/v1/servers", multiply_servers)
    expect(page.locator(".cell")).to_have_count(3000)
    page.get_by_label("Filter servers").fill("us-1499")
    expect(page.locator("#servers tbody tr")).to_have_count(1)


def test_enter_opens_the_tenant_with_the_exact_name(cluster, page):
    """dashboard-6."""
    cluster.run_json("tenant", "create", "acme-labs", "--server", "eu-0")
    cluster.run_json("tenant", "create", "acme", "--server", "us-1")
    expect(page.get_by_role("status")).to_have_text("live")
    page.get_by_label("Find a tenant").fill("acme")
    page.keyboard.press("Enter")
    expect(page.get_by_label("Details").locator("h2")).to_have_text("acme")


def test_paused_server_and_its_tenant_are_shown(cluster, page):
    """dashboard-5: each of these requests waits 3 s for the server."""
    (tenant,) = cluster.create_tenants("eu-1")
    with cluster.get_process("eu-1-0").keep_paused():
        page.get_by_label("Find a tenant").fill(tenant)
        expect(page.locator("#search-results")).to_contain_text("eu-1unknown")
        for _ in range(3):  # The later ones were queued behind the first, until they timed out.
            page.wait_for_event("requestfinished", lambda request: "prefix=" in request.url)
        click_button(page.locator("#search-results"), tenant)
        click_button(page.get_by_label("Details"), "eu-1")
        expect(page.get_by_label("Details")).to_contain_text("File budget")
    cluster.start()


def test_region_that_is_added_later_is_shown(page):
    """dashboard-13."""
    urls = {"eu": []}
    page.route("**/v1/regions", lambda route: route.fulfill(json={"region": "eu", "urls": urls}))
    page.reload()
    expect(page.locator("#heat-map h3")).to_have_text(["eu"])
    urls["us"] = []
    expect(page.locator("#heat-map h3")).to_have_text(["eu", "us"])


def test_stopped_orchestrator_is_named(cluster, page):
    expect(page.locator("#summary")).to_contain_text("all healthy")
    orchestrator = cluster.get_process("orchestrator-us-0")
    cluster.run_json("tenant", "create", "globex-labs", "--server", "eu-0")
    with orchestrator.keep_paused():
        expect(page.get_by_role("alert")).to_contain_text(f"orchestrator at {orchestrator.url}")
        expect(page.get_by_role("alert").locator("code").last).to_have_text("tenantshift up")
        page.get_by_label("Find a tenant").fill("globex")
        expect(page.locator("#search-results")).to_contain_text("could not be searched")
        page.keyboard.press("Enter")
        for _ in range(2):
            page.wait_for_event("requestfinished", lambda request: "prefix=" in request.url)
        assert "#action=" not in page.url
    expect(page.locator("#summary")).to_contain_text("all healthy")


def test_postgres_server_shows_its_standbys_and_its_agents(page):
    fields = {
        "driver": "postgres",
        "major_version": 18,
        "standbys": {"live_count": 1, "required_count": 2},
        "zones": ["a", "b", "c"],
        "staged_inbound_move_count": 7,
    }
    page.route(
        "**/v1/servers/eu-0", lambda route: route.fulfill(json=route.fetch().json() | fields)
    )
    click_button(page.locator("#servers"), "eu-0")
    details = page.get_by_label("Details")
    for text in ("degraded", "PostgreSQL 18", "1 of 2 streaming", "a, b, c", "7 here", "leading"):
        expect(details).to_contain_text(text)


def test_stopped_server_keeps_its_state_and_a_degraded_one_its_file_use(page):
    def change_servers(route):
        first, second = route.fetch().json()
        first |= {"state": "drained", "healthy": False}
        second |= {"in_sync": [], "file_count": 97, "reserved_file_count": 0, "file_budget": 100}
        route.fulfill(json=[first, second])

    page.route("**/v1/servers", change_servers)
    row = page.locator('#servers tr[data-key="eu/eu-0"]')
    expect(row.locator(".badge")).to_have_text(["unhealthy", "drained"])
    expect(page.locator(".cell.degraded").first).to_have_text("eu-197%")


def test_panel_of_a_long_name_closes_on_a_phone(cluster, page):
    cluster.run_json("tenant", "create", "m" * 48, "--server", "eu-0")
    cluster.run_json("move", "m" * 48, "--to", "eu-1")
    page.set_viewport_size({"width": 390, "height": 800})
    page.get_by_label("Find a tenant").fill("m" * 48)
    page.keyboard.press("Enter")
    expect(page.get_by_label("Details")).to_contain_text("Live copies")
    click_button(page, "Close")
    expect(page.get_by_label("Find a tenant")).to_be_focused()
    expect(page.locator("#moves")).to_contain_text("m" * 48)
    assert page.locator("#moves").evaluate("element => element.scrollWidth <= element.clientWidth")


def test_shared_link_outlasts_the_sign_in_and_back_closes_its_confirmation(cluster, page):
    click_button(page.locator("#servers"), "eu-0")
    expect(page.get_by_label("Details")).to_contain_text("File budget")
    page.evaluate("sessionStorage.clear()")
    page.reload()
    page.get_by_label("Token").fill(cluster.run_json("token", "show", "admin")["token"])
    click_button(page, "Sign in")
    click_button(page, "Drain…")
    page.go_back()
    expect(page.get_by_label("Confirmation")).to_be_hidden()
