"""The status page in a real browser."""

import os
import re
import shutil
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from selenium import webdriver

from tests.cluster.waiting import eventually

OFFLINE = "--disable-background-networking --disable-component-update --disable-sync --disable-quic"


class Page:
    def __init__(self, browser: webdriver.Chrome) -> None:
        self.browser = browser

    def open(self, url: str, token: str) -> None:
        self.browser.get(url.replace("//", f"//anyone:{token}@"))

    def texts(self, selector: str) -> list[str]:
        """In one step, since the page replaces its elements all the time."""
        script = "return [...document.querySelectorAll(arguments[0])].map(each => each.innerText)"
        return self.browser.execute_script(script, selector)

    def shows(self, selector: str, pattern: str) -> None:
        eventually(lambda: re.search(pattern, "\n".join(self.texts(selector))))


@contextmanager
def open_page() -> Iterator[Page]:
    chromium, driver = shutil.which("chromium"), shutil.which("chromedriver")
    if not (chromium and driver):
        pytest.skip("this needs chromium and chromedriver")
    options = webdriver.ChromeOptions()
    options.binary_location = chromium
    flags = ["--headless", "--disable-gpu", "--no-first-run", "--no-proxy-server", *OFFLINE.split()]
    for flag in [*flags, "--window-size=1300,900"] + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    with webdriver.Chrome(options, webdriver.ChromeService(driver)) as browser:
        yield Page(browser)
        assert [each for each in browser.get_log("browser") if each["source"] != "network"] == []
