"""The dashboard's controls affect what their confirmations name."""

import pytest
from playwright.sync_api import expect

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
