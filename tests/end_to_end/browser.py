"""Headless Chromium, driven through ChromeDriver's WebDriver protocol."""

import base64
import json
import os
import shutil
import urllib.error
import urllib.request
from pathlib import Path

from harness import PATIENCE, wait_until

ENTER = "\ue007"
FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server", "--disable-sync",
         "--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage"]


class Browser:
    def __init__(self, test, width=1600, height=1000, scale=1):
        """A browser that lasts as long as `test`, a WeirTest."""
        self.address = f"http://127.0.0.1:{test.port + 18}"
        test.spawn("chromedriver", f"--port={test.port + 18}")
        wait_until(self._is_ready, "chromedriver")
        flags = FLAGS + [f"--user-data-dir={test.folder / 'profile'}"] + ["--no-sandbox"] * (os.geteuid() == 0)
        wishes = {"acceptInsecureCerts": True, "goog:loggingPrefs": {"browser": "SEVERE"},
                  "goog:chromeOptions": {"binary": shutil.which("chromium"), "args": flags}}
        self.address += "/session/" + self._send("/session", {"capabilities": {"alwaysMatch": wishes}})["sessionId"]
        test.addCleanup(self._send, "", method="DELETE")
        self.resize(width, height, scale)

    def _send(self, path, body=None, method=None):
        data = None if body is None else json.dumps(body).encode()
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(urllib.request.Request(self.address + path, data, method=method), timeout=PATIENCE) as reply:
                return json.load(reply)["value"]
        except urllib.error.HTTPError as refusal:
            raise AssertionError(json.load(refusal)["value"]["message"]) from None

    def _is_ready(self):
        try:
            return self._send("/status")["ready"]
        except OSError:
            return False

    def _element(self, selector):
        (key,) = self._send("/element", {"using": "css selector", "value": selector}).values()
        return f"/element/{key}"

    def resize(self, width, height, scale=1):
        size = {"width": width, "height": height, "deviceScaleFactor": scale, "mobile": False}
        self._send("/goog/cdp/execute", {"cmd": "Emulation.setDeviceMetricsOverride", "params": size})

    def open(self, url):
        self._send("/url", {"url": url})

    def run(self, script, *arguments):
        return self._send("/execute/sync", {"script": script, "args": arguments})

    def texts(self, selector):
        return self.run("return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)", selector)

    def await_text(self, selector, words):
        wait_until(lambda: any(words in text for text in self.texts(selector)), f"'{words}' in {selector}")

    def click(self, selector):
        self._send(self._element(selector) + "/click", {})

    def click_while_moving(self, selector):
        """Finds the element and clicks it in one step. A pointer may miss while findings come and go, since they move the page."""
        self.run("""
            const wanted = document.querySelector(arguments[0]);
            wanted.scrollIntoView({block: "center"});
            const {x, y, width, height} = wanted.getBoundingClientRect(), hit = document.elementFromPoint(x + width / 2, y + height / 2);
            if (!wanted.contains(hit)) throw new Error(`${arguments[0]} is covered or hidden`);
            hit.dispatchEvent(new MouseEvent("click", {bubbles: true}));""", selector)

    def press(self, selector, key):
        self._send(self._element(selector) + "/value", {"text": key})

    def enter(self, selector, text):
        """Replaces what is in a field, and presses Enter."""
        self._send(self._element(selector) + "/clear", {})
        self._send(self._element(selector) + "/value", {"text": text + ENTER})

    def errors(self):
        """Returns the exceptions, failed requests and refused outside resources since the last call."""
        return [entry["message"] for entry in self._send("/se/log", {"type": "browser"})]

    def screenshot(self, path):
        Path(path).write_bytes(base64.b64decode(self._send("/screenshot")))
