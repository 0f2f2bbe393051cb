import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect, sync_playwright

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.runtime.profile import load_profile
from tests.console.cluster import run_cluster
from tests.console.field import Field, create_system
from tests.console.pages import wait_until_known
from tests.polling import TIMEOUT_S

BROWSER_NAMES = ("chromium", "chromium-browser", "google-chrome")


@pytest.fixture(scope="module")
def system():
    return create_system()


@pytest.fixture(scope="module")
def supervisor(system, tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("console"), system) as supervisor:
        yield supervisor


@pytest.fixture(scope="module")
def running_field(system, supervisor):
    with Field(system, supervisor.config_path) as field:
        yield field


@pytest.fixture
def field(running_field):
    yield running_field
    running_field.reset()


@pytest.fixture(scope="module")
def browser():
    """The system's Chromium, or else the one that `playwright install` provides."""
    expect.set_options(timeout=1000 * TIMEOUT_S)
    with sync_playwright() as playwright:
        path = next(filter(None, map(shutil.which, BROWSER_NAMES)), None)
        yield playwright.chromium.launch(executable_path=path, args=["--enable-unsafe-swiftshader"])


@pytest.fixture
def open_page(browser, supervisor):
    """Returns a function that opens a new browser profile. No page may throw, or contact anything but an API node."""
    profile = load_profile(get_profile_path(supervisor.config_path, "viewer"))
    api_urls = tuple(map(profile.get_url, profile.addresses))
    contexts, errors, requested_urls = [], [], []

    def open_page(role="operator", *, credential=None, init_script=None):
        contexts.append(browser.new_context(viewport={"width": 1400, "height": 900}))
        page = contexts[-1].new_page()
        page.set_default_timeout(1000 * TIMEOUT_S)
        page.on("pageerror", lambda error: errors.append(error.stack))
        page.on("request", lambda request: requested_urls.append(request.url))
        if init_script:
            page.add_init_script(init_script)
        if role:
            credential = load_profile(get_profile_path(supervisor.config_path, role)).credential
        page.goto(f"{api_urls[0]}/#token={credential}" if credential else api_urls[0])
        return page

    yield open_page
    for context in contexts:
        for page in context.pages:  # A route handler that is still fetching would raise its error in the next test.
            page.unroute_all(behavior="ignoreErrors")
        context.close()
    assert errors == []
    assert [url for url in requested_urls if not url.startswith(api_urls)] == []


@pytest.fixture
def page(open_page, field):
    """An operator's page, at the tab Grid, on which every voltage and breaker is known."""
    return wait_until_known(open_page())


@pytest.fixture
def call(supervisor):
    """Calls a method of an OperatorClient in another thread, because the browser's driver has this one's event loop."""

    def call(method, *arguments, role="operator", **options):
        async def run():
            async with OperatorClient(get_profile_path(supervisor.config_path, role), timeout_s=TIMEOUT_S) as client:
                return await getattr(client, method)(*arguments, **options)

        with ThreadPoolExecutor() as pool:
            return pool.submit(asyncio.run, run()).result()

    return call
