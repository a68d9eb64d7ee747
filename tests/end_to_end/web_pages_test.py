"""A cluster without security serves no foreign web page, though a browser lets any page reach loopback."""

import contextlib
import http.client
import shutil
import ssl
import unittest
from pathlib import Path

from harness import WeirTest, is_listening, stop, wait_until

CLIENT_PORT, PEER_PORT = 0, 1  # Of an etcd member, counted from its client port.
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

    def expect_etcd_to_hang_up(self, path, headers, body=None, ports=(CLIENT_PORT, PEER_PORT)):
        """Also if the browser has been made to trust it."""
        host, port = self.etcd[0]["client"].split(":")
        trusting = ssl.create_default_context(cafile=self.folder / "cluster" / "tls" / "ca.pem")
        for number in (int(port) + offset for offset in ports):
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

    def await_closed_peer_ports(self):
        def are_closed():
            with contextlib.suppress(OSError, AssertionError, http.client.HTTPException):
                listed = self.ask_etcd(self.etcd[0], "/v3/cluster/member/list", {})["members"]
                return sum(member["peerURLs"][0].startswith("https:") for member in listed) == len(self.etcd)

        wait_until(are_closed, "every member to close its peer port")

    def test_an_etcd_that_had_no_certificates_keeps_its_data_and_is_closed_to_pages(self):
        plan = self.folder / "cluster"
        self.up("--brokers", 3)
        stop(self.process)
        for process in *self.etcd, *self.brokers.values():
            shutil.rmtree(process["data"])
        (plan / "unfounded").touch()
        inventory = plan / "inventory.toml"
        inventory.write_text(inventory.read_text().replace("etcd_tls = true", "etcd_tls = false"))
        for member in self.etcd:
            file = Path(member["command"][member["command"].index("--config") + 1])
            file.write_text(file.read_text().partition("[security]")[0])
        open_members, self.etcd_tls = [self.spawn(*member["command"]) for member in self.etcd], None
        wait_until(lambda: all(is_listening(member["client"]) for member in self.etcd), "an open etcd")
        put = lambda member: self.ask(member["client"], "/v3/kv/put", EVIL, '{"key": "YQ==", "value": "YQ=="}').status == 200
        wait_until(lambda: all(map(put, self.etcd)), "a page to write to each member")
        etcd, keys = self.etcd[0]["client"], '{"key": "AA==", "range_end": "AA=="}'
        self.assertIsNone(self.ask(etcd, "/v3/kv/range", EVIL, keys).getheader("Access-Control-Allow-Origin"))
        self.assertNotEqual(self.ask(etcd, "/v3/kv/range", {"Host": "evil.example"}, keys).status, 200)
        for member in open_members:
            stop(member)

        shutil.rmtree(self.etcd[2]["data"])
        self.up()
        self.await_closed_peer_ports()
        self.expect_etcd_to_hang_up("/v3/kv/put", EVIL, '{"key": "YQ==", "value": "Yg=="}', ports=[CLIENT_PORT])
        self.expect_etcd_to_hang_up("/version", EVIL, ports=[PEER_PORT])
        self.await_health()
        self.assertEqual(self.ask_etcd(self.etcd[2], "/v3/kv/range", {"key": "YQ=="})["kvs"][0]["value"], "YQ==")
        stop(self.subscribe("a1", "away", "n > 0").process)
        self.publish("b1", [{"n": 1}])

        self.await_health()
        stop(self.process)
        for member in self.etcd:
            shutil.rmtree(member["data"])
        inventory.write_text(inventory.read_text().replace("etcd_plain_peers = true", ""))
        self.up()
        self.expect_etcd_to_hang_up("/version", EVIL)
        self.assertEqual(self.resume("c1", "away").events(1), [{"n": 1}])


if __name__ == "__main__":
    unittest.main()
