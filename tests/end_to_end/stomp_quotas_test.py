"""A tenant's quotas count what its STOMP clients use, and no more."""

import json
import time
import unittest

from harness import wait_until
from secure_harness import SecureTest
from stomp_socket import StompSocket


class StompQuotas(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(2, 1, "--set", "temporary_session_limit=10h")

    def listed(self):
        return next(tenant for tenant in json.loads(self.tenant("list", "--json"))["tenants"] if tenant["name"] == "acme")

    def call(self, credential):
        return StompSocket(self, self.brokers["a1"]["stomp"], credential)

    def test_a_revoked_credentials_plain_sessions_are_deleted(self):
        old = self.tenant("add", "acme")
        [old_id] = self.listed()["credentials"]
        revoked, kept = self.call(old), self.call(self.tenant("issue", "acme"))
        for caller in revoked, kept:
            self.assertEqual(caller.request("SUBSCRIBE", {"id": 1, "destination": "/topic/t"})[""], "RECEIPT")
        self.listen(old, "named")
        wait_until(lambda: self.listed()["used"]["sessions"] == 3, "the sessions to be counted")
        self.tenant("revoke", "acme", old_id)
        wait_until(lambda: self.listed()["used"]["sessions"] == 2, "the plain session to be deleted")
        self.call(self.operator).request("SEND", {"destination": "/topic/t"})
        self.assertEqual(kept.next()[""], "MESSAGE")

    def test_an_idle_connection_counts_once(self):
        acme = self.tenant("add", "acme")
        idle = self.call(acme)
        time.sleep(3)  # The native connection that admitted it is closed after a second, and nothing shows that.
        wait_until(lambda: self.listed()["used"]["connections"] == 1, "the connection to be counted")
        self.assertEqual(idle.request("SUBSCRIBE", {"id": 1, "destination": "/topic/t"})[""], "RECEIPT")
        idle.socket.close()
        wait_until(lambda: self.listed()["used"]["connections"] == 0, "the connection to be forgotten")


if __name__ == "__main__":
    unittest.main()
