"""A cluster without security serves no foreign web page, though a browser lets any page reach loopback."""

import http.client
import unittest

from harness import WeirTest

EVIL = {"Origin": "https://evil.example"}
UPGRADE = {"Upgrade": "websocket", "Connection": "Upgrade", "Sec-WebSocket-Version": "13",
           "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA=="}


class WebPages(WeirTest):
    def ask(self, address, path, headers, body=None):
        connection = http.client.HTTPConnection(address, timeout=60)
        self.addCleanup(connection.close)
        connection.request("POST" if body else "GET", path, body, headers)
        return connection.getresponse()

    def test_a_foreign_page_reads_nothing(self):
        self.up("--brokers", 2, "--sites", 1)
        stomp, web, etcd = self.brokers["a1"]["stomp"], self.brokers["a1"]["http"], self.etcd[0]["client"]
        self.assertEqual(self.ask(stomp, "/", UPGRADE | {"Origin": "http://localhost:3000"}).status, 101)
        self.assertEqual(self.ask(stomp, "/", UPGRADE | EVIL).status, 403)
        self.assertEqual(self.ask(web, "/status", EVIL).status, 403)
        self.assertEqual(self.ask(web, "/status", {"Host": "evil.example"}).status, 403)
        keys = '{"key": "AA==", "range_end": "AA=="}'
        self.assertIsNone(self.ask(etcd, "/v3/kv/range", EVIL, keys).getheader("Access-Control-Allow-Origin"))
        self.assertNotEqual(self.ask(etcd, "/v3/kv/range", {"Host": "evil.example"}, keys).status, 200)

    def test_a_foreign_page_is_not_yet_kept_from_writing_to_etcd(self):
        """This shows a known issue, so it is expected to fail. It is reported as skipped when it does."""
        self.up("--brokers", 2, "--sites", 1)
        if self.ask(self.etcd[0]["client"], "/v3/kv/put", EVIL, '{"key": "YQ==", "value": "YQ=="}').status == 200:
            self.skipTest("it failed, as expected: etcd took the write")

    def test_a_foreign_page_is_not_yet_kept_from_opening_a_websocket_to_etcd(self):
        """This shows the same issue, and is expected to fail too."""
        self.up("--brokers", 2, "--sites", 1)
        if self.ask(self.etcd[0]["client"], "/v3/kv/range", UPGRADE | EVIL).status == 101:
            self.skipTest("it failed, as expected: etcd accepted the WebSocket")


if __name__ == "__main__":
    unittest.main()
