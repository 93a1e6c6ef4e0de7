"""The dashboard's controls affect what their confirmations name."""

from datetime import UTC, datetime, timedelta

import pytest
from playwright.sync_api import expect

from tenantshift.verification.polling import wait_until
from tests.support.cluster import COPY_FAILPOINT
from tests.support.dashboard import click_button, open_dashboard

SERVERS = [{"name": f"{r}-{index}", "region": r} for r in ("eu", "us") for index in range(3)]


@pytest.fixture
def cluster(create_cluster):
    """Operations stay open until `region resume`."""
    cluster = create_cluster(servers=SERVERS, orchestrator_count=1, app_server_count=0)
    for server in ("eu-0", "eu-1", "us-0"):
        cluster.create_tenants(server, count=2)
    cluster.run_json("region", "pause")
    return cluster


@pytest.fixture
def page(cluster):
    with open_dashboard(cluster) as page:
        yield page


def open_uncordon_dialog(page, server):
    click_button(page.locator("#servers"), server)
    click_button(page, "Uncordon…")
    return page.get_by_label("Confirmation")


def test_rebuild_of_two_regions_is_one_operation(cluster, page):
    operation_id = cluster.start_operation("rebuild", "eu-0", "eu-1", "us-0", "--yes")
    cards = page.locator("#operations article")
    expect(cards).to_have_count(1)
    expect(cards).to_contain_text(f"{operation_id} in eu, us")
    expect(open_uncordon_dialog(page, "us-0")).to_contain_text("This cancels rebuild")
    click_button(page, "Back")
    click_button(page, "Close")
    click_button(cards, "Pause…")
    click_button(page, "Pause operation")
    expect(page.get_by_label("Confirmation")).to_be_hidden()
    assert [part["state"] for part in cluster.run_json("operations")] == ["paused", "paused"]

    click_button(cards, "Cancel…")
    expect(page.get_by_label("Confirmation")).to_contain_text(operation_id)
    cluster.run_json("region", "resume")
    cluster.run_json("resume", operation_id)
    cluster.run_json("wait", operation_id)
    click_button(page, "Cancel operation")
    expect(page.get_by_label("Confirmation")).to_contain_text("Already finished")
    click_button(page, "Back")
    cards.locator("h3 button").click()
    expect(page.get_by_label("Campaign").locator(".badge")).to_have_text(["done"] * 3)
    expect(page.get_by_label("Campaign").get_by_title("converting from")).to_have_count(3)


def test_focused_button_keeps_its_operation(cluster, page):
    first_id = cluster.start_operation("drain", "eu-0", "eu-1")
    page.get_by_role("button", name="Cancel…").focus()
    cluster.start_operation("drain", "us-0")
    expect(page.locator("#operations article")).to_have_count(2)
    page.keyboard.press("Enter")
    expect(page.get_by_label("Confirmation")).to_contain_text(first_id)
    click_button(page, "Back")

    expect(open_uncordon_dialog(page, "eu-0")).to_contain_text("continues only for eu-1")
    click_button(page, "Uncordon eu-0")
    expect(page.locator("#operations h3")).to_have_text(["drain us-0", "drain eu-1"])


def test_uncordon_states_its_true_effect(cluster, page):
    """dashboard-3 and dashboard-14."""
    operation_id = cluster.start_operation("drain", "eu-0", "eu-1")
    cluster.run_json("uncordon", "eu-0")
    cluster.run_json("cordon", "eu-0")
    expect(open_uncordon_dialog(page, "eu-1")).to_contain_text("This cancels drain eu-1 (")
    click_button(page, "Back")
    click_button(page, "Close")
    cluster.run_json("cancel", operation_id)

    operation_id = cluster.start_operation("rebuild", "us-0", "--yes")
    wait_until(
        lambda: cluster.run_json("show", operation_id)["server_steps"] == {"us-0": "draining"},
        "us-0 drains",
    )
    cluster.run_json("pause", operation_id)
    confirmation = open_uncordon_dialog(page, "us-0")
    expect(confirmation).to_contain_text("Once it is resumed, this cancels rebuild")
    click_button(page, "Uncordon us-0")
    click_button(page, "Close")
    click_button(page.locator("#operations"), "Resume…")
    expect(confirmation).to_contain_text("us-0 was uncordoned, so this cancels the rebuild")
    expect(confirmation).to_contain_text("converted, which erases them")


def test_confirmation_is_checked_again(cluster, page):
    """dashboard-4."""
    cluster.run_json("cordon", "eu-0")
    confirmation = open_uncordon_dialog(page, "eu-0")
    expect(confirmation).to_contain_text("It accepts tenants again")
    operation_id = cluster.start_operation("rebuild", "eu-0", "--yes")
    wait_until(lambda: cluster.get_servers()["eu-0"]["state"] == "draining", "eu-0 drains")
    click_button(page, "Uncordon eu-0")
    expect(confirmation).to_contain_text("nothing was sent")
    expect(confirmation).to_contain_text(operation_id)
    assert cluster.get_servers()["eu-0"]["state"] == "draining"
    click_button(page, "Uncordon eu-0")
    cluster.assert_operation_reaches(operation_id, "cancelled")
    expect(confirmation).to_be_hidden()
    click_button(page, "Close")
    page.locator("#operations h3 button").click()
    expect(page.get_by_label("Campaign").locator(".badge")).to_have_text("stopped draining")


def test_confirmation_stays_open_until_its_reply(cluster, page):
    """dashboard-15."""
    cluster.run_json("cordon", "eu-0")
    held_routes = []
    page.route("**/v1/uncordon*", lambda route: held_routes.append(route))
    confirmation = open_uncordon_dialog(page, "eu-0")
    with page.expect_request("**/v1/uncordon*"):
        click_button(page, "Uncordon eu-0")
    page.keyboard.press("Escape")
    expect(page.get_by_role("button", name="Back")).to_be_disabled()
    expect(confirmation).to_be_visible()
    held_routes[0].continue_()
    expect(confirmation).to_be_hidden()


@pytest.mark.parametrize("server", ["eu-0", "us-0"])
def test_delayed_uncordon_does_not_undo_a_later_cordon(cluster, page, server):
    """history-3. The request for one of the two regions is forwarded."""
    cluster.run_json("cordon", server)
    page.route("**/v1/uncordon*", lambda route: route.abort("timedout"))
    open_uncordon_dialog(page, server)
    with page.expect_request("**/v1/uncordon*") as abandoned:
        click_button(page, f"Uncordon {server}")
    cluster.run_json("cordon", server)

    assert page.request.fetch(abandoned.value).status == 412
    states = {view["name"]: view["state"] for view in cluster.run_json("servers")}
    assert states[server] == "cordoned"


def test_part_of_an_operation_is_paused_while_its_other_region_is_down(cluster, page):
    """dashboard-12."""
    operation_id = cluster.start_operation("drain", "eu-0", "us-0")
    expect(page.locator("#operations")).to_contain_text(f"{operation_id} in eu, us")
    cluster.get_process("orchestrator-us-0").kill()
    click_button(page.locator("#operations"), "Pause…")
    expect(page.get_by_label("Confirmation")).to_contain_text("1 unavailable region")
    click_button(page, "Pause operation")
    expect(page.get_by_label("Confirmation")).to_be_hidden()
    assert [part["state"] for part in cluster.run_json("operations", "--region", "eu")] == [
        "paused"
    ]


def test_preview_names_a_closed_window(cluster, page):
    """dashboard-11."""
    day = (datetime.now(UTC) + timedelta(days=3)).strftime("%a")
    cluster.run_json("region", "windows", f"{day} 01:00-02:00")
    assert "window" in cluster.run_json("drain", "eu-0", "--dry-run")["blocked_reason"]
    click_button(page.locator("#servers"), "eu-0")
    click_button(page, "Drain…")
    expect(page.get_by_label("Confirmation")).to_contain_text("window")


def test_controls_of_a_copying_move_state_their_true_effect(cluster, page):
    """dashboard-2, dashboard-7, dashboard-8 and dashboard-16."""
    (tenant,) = cluster.create_tenants("us-2")
    cluster.run_json("cordon", "us-0")
    cluster.run_json("region", "resume")
    confirmation = page.get_by_label("Confirmation")
    with cluster.pause_operation_at(COPY_FAILPOINT, "drain", "us-2") as operation:
        click_button(page.get_by_label("Moves", exact=True), tenant)
        click_button(page.get_by_label("Details"), "Pause…")
        expect(confirmation).to_contain_text("the cutover waits for Resume")
        click_button(page, "Pause move")
        expect(confirmation).to_be_hidden()
    wait_until(
        lambda: "is paused" in (cluster.run_json("show", operation.id)["bottleneck"] or ""),
        "the drain names its paused move",
    )
    with cluster.get_process("us-2-0").keep_paused():
        expect(page.get_by_label("Details")).to_contain_text("server us-2 is unavailable")
        click_button(page.get_by_label("Details"), "Cancel…")
        expect(confirmation).to_contain_text(f"{operation.id} can move {tenant} again")
        click_button(page, "Cancel move")
        expect(confirmation).to_be_hidden()
    expect(page.get_by_label("Details").locator(".badge")).to_have_text("rolled back")


def test_part_that_attached_to_an_earlier_operation_is_shown(cluster, page):
    """verify-6."""
    cluster.start_operation("drain", "eu-0")
    operation_id = cluster.start_operation("drain", "eu-0", "us-0")
    cluster.run_json("region", "resume")
    card = page.locator(f'#operations article[data-key="{operation_id}"]')
    expect(card.locator(".badge")).to_have_text("succeeded")
    expect(card).to_contain_text(f"{operation_id} in eu, us")
