"""A secure cluster that is put back from a backup admits no tenant until the operator has confirmed it."""

import json
import shutil
import unittest

from harness import stop, wait_until, weir
from secure_harness import SecureTest


class RestoredTenants(SecureTest):
    def ask_as(self, credential):
        return self.https(self.brokers["a1"]["http"], "/status", f"Bearer {credential}")

    def status(self):
        return weir("status", "--server", self.server)

    def test_a_revoked_credential_stays_out_and_the_others_return_once_they_are_confirmed(self):
        self.up_secure(3)
        acme, gone = (self.tenant("add", name, "--rights", "publish,monitor") for name in ("acme", "gone"))
        cluster, backup = self.folder / "cluster", self.folder / "backup"
        stop(self.process)
        shutil.copytree(cluster, backup)
        self.up_secure(3)
        self.tenant("revoke", "gone")
        stop(self.process)
        shutil.rmtree(cluster)
        shutil.copytree(backup, cluster)
        self.up_secure(3)

        for credential in acme, gone:
            self.assertEqual(self.ask_as(credential)[0], 503)
        wait_until(lambda: "weir tenant confirm" in self.status().stdout, "the cause to be named")
        self.assertEqual(self.status().returncode, 1)
        listed = json.loads(self.tenant("list", "--json"))["tenants"]
        self.assertEqual({each["name"]: each["confirmed"] for each in listed}, {"acme": False, "gone": False, "operator": True})
        self.assert_refused(weir("tenant", "confirm", "--server", self.server), "either a tenant or --all")
        self.assert_refused(weir("tenant", "confirm", "nobody", "--server", self.server), "no tenant named nobody")

        self.tenant("revoke", "gone")
        self.assertIn("acme", self.tenant("confirm", "--all"))
        self.assertEqual([answer["type"] for answer in self.answers(acme, [{"n": 1}])], ["ack"])
        self.assertEqual(self.ask_as(gone)[0], 401)
        wait_until(lambda: self.status().returncode == 0, "the cluster to be healthy")


if __name__ == "__main__":
    unittest.main()
