"""The dashboard in headless Chromium."""

import contextlib
import shutil

from playwright.sync_api import expect, sync_playwright

TIMEOUT_MS = 120_000
CHROMIUM_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@contextlib.contextmanager
def open_dashboard(cluster):
    """Yields the page, and asserts that it threw nothing and called only its own origin."""
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        executable = shutil.which("chromium")
        page = playwright.chromium.launch(executable_path=executable, args=CHROMIUM_FLAGS).new_page(
            ignore_https_errors=True
        )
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
