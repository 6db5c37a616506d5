"""The operator page in headless Chromium."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness.waiting import TIMEOUT_SECONDS, wait_until

LAPTOP_VIEWPORT = (1366, 657)  # What a browser leaves of a 1366 x 768 screen.
PHONE_VIEWPORT = (375, 667)
REBOUND_NAME = "rebound.invalid"  # The browser resolves it to loopback.
CHROMIUM_FLAGS = [
    *("--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage"),
    *("--no-first-run", "--no-proxy-server", "--disable-background-networking"),
    *("--disable-component-update", "--disable-sync"),
    f"--host-resolver-rules=MAP {REBOUND_NAME} 127.0.0.1, "
    "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost",
]
# Runs before the page's scripts. It records their requests, and can replace the response.
FETCH_WRAPPER = """
    window.fetchLog = [];
    const originalFetch = fetch;
    window.fetch = (url, options) => {
      fetchLog.push({url, isHidden: document.hidden});
      if (window.replacedStatus) return Promise.resolve(Response.json(replacedStatus));
      return originalFetch(url, options);
    };
"""


class Browser:
    def __init__(self, driver: Any) -> None:
        self.driver = driver

    def open_page(self, node_url: str, viewport: tuple[int, int] = LAPTOP_VIEWPORT) -> None:
        self.run_devtools_command("Page.addScriptToEvaluateOnNewDocument", source=FETCH_WRAPPER)
        self.set_viewport(viewport)
        self.driver.get(f"{node_url}/ui")

    def run_devtools_command(self, name: str, **parameters: object) -> Any:
        return self.driver.execute_cdp_cmd(name, parameters)

    def run_script(self, source: str, *arguments: object) -> Any:
        return self.driver.execute_script(source, *arguments)

    def set_viewport(self, viewport: tuple[int, int], scale: int = 1) -> None:
        width, height = viewport
        self.run_devtools_command(
            "Emulation.setDeviceMetricsOverride",
            width=width,
            height=height,
            deviceScaleFactor=scale,
            mobile=False,
        )

    def set_color_scheme(self, scheme: str) -> None:
        features = [{"name": "prefers-color-scheme", "value": scheme}]
        self.run_devtools_command("Emulation.setEmulatedMedia", features=features)

    def find_element(self, selector: str) -> Any:
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def evaluate_for_each(self, selector: str, expression: str) -> list[Any]:
        """Evaluate expression, in which `element` is defined, between two refreshes."""
        source = f"return [...document.querySelectorAll(arguments[0])].map(element => {expression})"
        return list(self.run_script(source, selector))

    def get_text(self, selector: str) -> str:
        """Return the text of the matching elements that are displayed."""
        expression = "element.checkVisibility() ? element.innerText : ''"
        return "\n".join(self.evaluate_for_each(selector, expression))

    def wait_for_text(self, selector: str, expected_text: str) -> None:
        try:
            wait_until(lambda: expected_text in self.get_text(selector), repr(expected_text))
        except AssertionError as error:
            raise AssertionError(f"{error}, in {self.get_text(selector)!r}") from None

    def wait_for_refreshes(self, refresh_count: int) -> None:
        """A request starts only after the previous response has been drawn."""
        expected_count = self.run_script("return fetchLog.length") + refresh_count + 1
        wait_until(lambda: self.run_script("return fetchLog.length") >= expected_count, "refreshes")

    def replace_status(self, status: Any) -> None:
        """Show a status that a test cluster cannot produce."""
        self.run_script("window.replacedStatus = arguments[0]", status)
        self.wait_for_refreshes(1)

    def has_horizontal_overflow(self) -> bool:
        [overflow] = self.evaluate_for_each("html", "element.scrollWidth - element.clientWidth")
        return bool(overflow)

    def take_console_messages(self) -> list[str]:
        return [entry["message"] for entry in self.driver.get_log("browser")]


@contextlib.contextmanager
def start_browser() -> Iterator[Browser]:
    browser_path, driver_path = shutil.which("chromium"), shutil.which("chromedriver")
    assert browser_path and driver_path, "chromium and chromedriver must be in PATH"
    options = webdriver.ChromeOptions()
    options.binary_location = browser_path
    options.accept_insecure_certs = True  # A test cluster has its own certificate authority.
    # A speculative connection would block a mock server, which has one thread.
    options.add_experimental_option("prefs", {"net.network_prediction_options": 2})
    options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
    # Chromium's sandbox does not work for root.
    for flag in [*CHROMIUM_FLAGS, *(["--no-sandbox"] if os.geteuid() == 0 else [])]:
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(driver_path), options=options) as driver:
        driver.set_script_timeout(TIMEOUT_SECONDS)
        yield Browser(driver)
