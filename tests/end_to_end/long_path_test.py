"""The brokers of site b are up to a second's round trip from the other brokers, from etcd, and from every client."""

import time

import network_faults
from harness import connect, stop, wait_until, weir
from network_faults import LongPath
from secure_harness import SecureTest

SITE_B_BROKERS = "127.2.0.0/25"  # Its etcd member has an address above these.


class FarSite(SecureTest):
    def start(self, round_trip_ms, secure):
        self.enterContext(LongPath(SITE_B_BROKERS, round_trip_ms))
        if secure:
            self.up_secure(6, 2, "--streams", 2)
        else:
            self.up("--brokers", 6, "--sites", 2, "--streams", 2)
        began = time.monotonic()
        connect(self.brokers["b1"]["http"]).close()
        self.assertGreaterEqual(time.monotonic() - began, round_trip_ms / 1000, "the path is not long at all")

    def await_health_at(self, name):
        wait_until(lambda: weir("status", "--server", self.brokers[name]["client"]).returncode == 0, f"health at {name}")

    def assert_events_cross_both_ways(self):
        near, far = self.subscribe("a2", "near", "n >= 0"), self.subscribe("b2", "far", "n >= 0")
        for via in ("a1", "b1"):
            self.publish(via, [{"n": n} for n in range(50)], name=f"feed-{via}")
            for subscriber in (near, far):
                self.assertEqual([event["n"] for event in subscriber.events(50)], list(range(50)))
        return near, far

    def test_three_tenths_of_a_second_with_tls(self):
        self.start(300, secure=True)
        self.assert_events_cross_both_ways()
        self.await_health_at("a1")

    def test_half_a_second_without_tls_and_a_failover_far_from_etcd(self):
        self.start(500, secure=False)
        _, far = self.assert_events_cross_both_ways()
        self.await_health_at("a1")
        self.kill("b2")
        self.publish("a1", [{"n": 7}], name="feed-a1")
        self.assertEqual(far.events(1), [{"n": 7}])

    def test_a_second_with_tls(self):
        self.start(1000, secure=True)
        _, far = self.assert_events_cross_both_ways()
        self.await_health_at("b1")

        # A session that is closed cleanly is not sent its events again, and a near broker redirects its next process.
        self.assertEqual(stop(far.process), 0)
        self.publish("a1", [{"n": 7}], name="feed-a1")
        self.assertEqual(self.resume("a1", "far").events(1), [{"n": 7}])

        added = weir("tenant", "add", "acme", "--server", self.brokers["b1"]["client"])
        self.assertEqual(added.returncode, 0, added.stderr)
        address = self.brokers["b3"]["stomp"]
        with self.tls().wrap_socket(connect(address), server_hostname=address.split(":")[0]) as stomp:
            stomp.sendall(f"CONNECT\naccept-version:1.2\nhost:weir\npasscode:{added.stdout.strip()}\n\n\0"
                          "SUBSCRIBE\nid:1\ndestination:/topic/prices\nreceipt:done\n\n\0".encode())
            heard = b""
            while b"receipt-id:done" not in heard and (more := stomp.recv(4096)):
                heard += more
            self.assertIn(b"RECEIPT", heard)


if __name__ == "__main__":
    network_faults.main()
