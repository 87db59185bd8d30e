"""What another account learns from a browser if it takes the port of a server that has stopped."""

import contextlib
import http.server
import re
import ssl
import subprocess
import threading
import urllib.error
import urllib.request

import pytest
from playwright.sync_api import Error, expect
from test_monitoring import PROGRAM, Pool, eventually, page  # noqa: F401


@pytest.fixture
def pool(tmp_path):
    pool = Pool(tmp_path)
    yield pool
    pool.ask("cluster", "down")


@contextlib.contextmanager
def impostor(pool):
    """Stops the pool, and refuses every token on its port. Yields the requests that arrive."""
    requests = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            requests.append(f"{self.path}\n{self.headers}")
            self.send_error(401 if self.path.startswith("/v1/") else 200)

    pool.ask("cluster", "down")
    with http.server.ThreadingHTTPServer(("127.0.0.1", int(pool.url.rsplit(":")[-1])), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield requests
        finally:
            server.shutdown()


def status_with(pool, bearer, path="hosts", method="GET"):
    headers = {"Authorization": f"Bearer {bearer}"}
    try:
        return urllib.request.urlopen(
            urllib.request.Request(f"{pool.url}/v1/{path}", None, headers, method=method)
        ).status
    except urllib.error.HTTPError as error:
        return error.code


def sign_in(pool, tab):
    tab.goto(f"{pool.url}/#/hosts&token={pool.token}")
    expect(tab.locator("#connection")).to_contain_text("live")
    tab.evaluate("console.warn = () => {}")


def test_whoever_takes_the_port_of_a_server_gets_no_token_from_an_open_page(pool, page):  # noqa: F811
    sign_in(pool, page)
    with impostor(pool) as requests:
        eventually(lambda: requests)
        assert pool.token not in requests[0]
        expect(page.locator("#connection")).to_contain_text("another program")
    pool.ask("cluster", "up", "--hosts=3", "--no-restart")
    expect(page.locator("#connection")).to_contain_text("live")
    assert pool.token not in "".join(requests)
    (ticket,) = set(re.findall(r"Bearer (\S+)", "".join(requests)))
    assert status_with(pool, ticket) == 401


def test_nor_from_a_page_that_is_reloaded(pool, page):  # noqa: F811
    sign_in(pool, page)
    page.reload()
    expect(page.locator("#connection")).to_contain_text("live")
    page.evaluate("console.warn = () => {}")
    (ticket,) = page.evaluate("Object.values(sessionStorage)")
    assert status_with(pool, ticket) == 200 and status_with(pool, ticket, "estimates", "POST") == 401
    with impostor(pool):
        page.reload()
        assert pool.token not in page.evaluate("JSON.stringify([sessionStorage, localStorage, location])")


def test_whoever_takes_the_port_of_a_server_gets_no_token_from_a_user_who_signs_in(pool, page):  # noqa: F811
    page.goto(pool.url)
    page.get_by_label("Token").fill(pool.token)
    with impostor(pool) as requests:
        page.keyboard.press("Enter")
        expect(page.locator(".notice.bad")).to_be_visible()
    assert pool.token not in "".join(requests)


def test_the_printed_address_opens_the_dashboard_and_no_impostors_page(pool, page):  # noqa: F811
    up = [PROGRAM, "cluster", "up", "--hosts=3", "--no-restart", "--dir", pool.folder / "cluster"]
    printed = subprocess.run(up, check=True, capture_output=True, text=True)
    url, authority = re.search(
        r"dashboard: +(\S+) .* trust (\S+)\)", printed.stdout + printed.stderr
    ).groups()
    assert urllib.request.urlopen(url, context=ssl.create_default_context(cafile=authority)).status == 200
    tab = page.context.browser.new_page(ignore_https_errors=True)
    tab.goto(f"{url}/#/hosts&token={pool.token}")
    expect(tab.locator("#connection")).to_contain_text("live")
    with impostor(pool) as requests, pytest.raises(Error, match="ERR_"):
        page.goto(url)
    assert not requests
