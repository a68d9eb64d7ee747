"""A cluster without security serves no foreign web page, though a browser lets any page reach loopback."""

import http.client
import shutil
import ssl
import unittest

from harness import WeirTest, stop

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
        stomp, web = self.brokers["a1"]["stomp"], self.brokers["a1"]["http"]
        self.assertEqual(self.ask(stomp, "/", UPGRADE | {"Origin": "http://localhost:3000"}).status, 101)
        self.assertEqual(self.ask(stomp, "/", UPGRADE | EVIL).status, 403)
        self.assertEqual(self.ask(web, "/status", EVIL).status, 403)
        self.assertEqual(self.ask(web, "/status", {"Host": "evil.example"}).status, 403)

    def expect_etcd_to_hang_up(self, path, headers, body=None):
        """On both its ports, and also if the browser has been made to trust it."""
        host, port = self.etcd[0]["client"].split(":")
        trusting = ssl.create_default_context(cafile=self.folder / "cluster" / "tls" / "ca.pem")
        for number in int(port), int(port) + 1:
            for connection in (http.client.HTTPConnection(host, number, timeout=60),
                               http.client.HTTPSConnection(host, number, timeout=60, context=trusting)):
                self.addCleanup(connection.close)
                with self.assertRaises((ConnectionError, ssl.SSLError, http.client.BadStatusLine)):
                    connection.request("POST" if body else "GET", path, body, headers)
                    connection.getresponse()

    def test_a_foreign_page_can_neither_read_nor_write_etcd(self):
        self.up("--brokers", 2, "--sites", 1)
        self.expect_etcd_to_hang_up("/v3/kv/range", {"Host": "evil.example"}, '{"key": "AA==", "range_end": "AA=="}')
        self.expect_etcd_to_hang_up("/v3/kv/put", EVIL, '{"key": "YQ==", "value": "YQ=="}')
        self.assertNotIn("kvs", self.ask_etcd(self.etcd[0], "/v3/kv/range", {"key": "YQ=="}))

    def test_a_foreign_page_cannot_open_a_websocket_to_etcd(self):
        self.up("--brokers", 2, "--sites", 1)
        self.expect_etcd_to_hang_up("/v3/kv/range", UPGRADE | EVIL)

    def up_without_etcd_certificates(self):
        """Returns the inventory's path."""
        inventory = self.folder / "cluster" / "inventory.toml"
        inventory.parent.mkdir()
        sites = (f'[[site]]\nname = "{name}"\nbrokers = ["127.{n}.0.1"]\n' for n, name in enumerate("abc", 1))
        inventory.write_text(f'security = "loopback"\nport = {self.port}\n' + "".join(sites))
        for name in "founders.toml", "unfounded":
            (inventory.parent / name).touch()
        self.up()
        return inventory

    @unittest.expectedFailure
    def test_a_foreign_page_cannot_write_to_an_etcd_without_certificates(self):
        self.up_without_etcd_certificates()
        self.assertEqual(self.ask(self.etcd[0]["client"], "/v3/kv/put", EVIL, '{"key": "YQ==", "value": "YQ=="}').status, 403)

    def test_a_cluster_whose_etcd_had_no_certificates_resumes_and_can_be_given_them(self):
        inventory = self.up_without_etcd_certificates()
        stop(self.subscribe("a1", "away", "n > 0").process)
        stop(self.process)
        self.up()
        self.assertIsNone(self.etcd_tls)
        self.assertIn("set `etcd_tls = true`", (self.folder / "processes.log").read_text())
        etcd, keys = self.etcd[0]["client"], '{"key": "AA==", "range_end": "AA=="}'
        self.assertIsNone(self.ask(etcd, "/v3/kv/range", EVIL, keys).getheader("Access-Control-Allow-Origin"))
        self.assertNotEqual(self.ask(etcd, "/v3/kv/range", {"Host": "evil.example"}, keys).status, 200)
        self.publish("b1", [{"n": 1}])

        self.await_health()
        stop(self.process)
        for member in self.etcd:
            shutil.rmtree(member["data"])
        inventory.write_text(inventory.read_text().replace("etcd_tls = false", "etcd_tls = true"))
        self.up()
        self.expect_etcd_to_hang_up("/version", EVIL)
        self.assertEqual(self.resume("c1", "away").events(1), [{"n": 1}])


if __name__ == "__main__":
    unittest.main()
