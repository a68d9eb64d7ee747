"""Data folders that are restored from backups: of all brokers, and of etcd too."""

import json
import shutil
import unittest
from concurrent.futures import ThreadPoolExecutor

from harness import WeirTest, stop, wait_until, weir


class Backups(WeirTest):
    def start(self):
        self.up("--brokers", 3, "--sites", 1)

    def back_up(self):
        self.assertEqual(stop(self.process), 0)
        shutil.copytree(self.folder / "cluster", self.folder / "backup")
        self.start()

    def status(self):
        return json.loads(weir("status", "--server", self.brokers["a1"]["client"], "--json").stdout or "{}")

    def logs_that_lack_entries(self):
        """Returns a holder of each log whose two copies both say so."""
        holders = {}
        for broker in self.status().get("brokers", []):
            for copy in (broker.get("report") or {}).get("logs", []):
                if "missing saved entries" in copy["state"]:
                    holders.setdefault(copy["log"], []).append(broker["name"])
        return {log: names[0] for log, names in holders.items() if len(names) == 2}

    def publish_one(self, name):
        result = weir("pub", "--server", self.brokers["a1"]["client"], "--name", name, "--json", stdin='{"n": 1}\n')
        return int(json.loads(result.stdout)["id"].removeprefix(name + ":"))

    def test_an_absent_session_does_not_go_back_to_its_old_filter(self):
        self.start()
        stop(self.subscribe("a1", "desk", "colour = 'red'").process)
        self.back_up()
        desk = self.resume("a1", "desk")
        self.assertEqual(desk.change("modify", 1, "colour = 'blue'")["type"], "ack")
        stop(desk.process)
        self.assertEqual(stop(self.process), 0)

        for name, broker in self.brokers.items():
            shutil.rmtree(broker["data"])
            shutil.copytree(self.folder / "backup" / name, broker["data"])
        for job in [*self.etcd, *self.brokers.values()]:
            self.spawn(*job["command"])
        desk = self.resume("a1", "desk")
        wait_until(lambda: any(log.startswith("sessions") for log in self.logs_that_lack_entries()), "the group to wait")
        self.assertIn("weir recover", str(self.status()["problems"]))

        def recover(log, holder):
            weir("recover", log, "--on", holder, "--empty", "--server", self.brokers["a1"]["client"])

        def recover_all():
            """Each command checks the cluster for five seconds, so all fifteen in turn would use up the wait."""
            holders = self.logs_that_lack_entries()
            with ThreadPoolExecutor(8) as pool:
                list(pool.map(recover, holders, holders.values()))
            return self.status().get("healthy")
        wait_until(recover_all, "health")
        last = desk.next()
        self.assertEqual((last["type"], last.get("code")), ("fatal", "data_lost"))

    def test_a_restored_session_is_told_in_place_of_a_listing_of_its_old_filters(self):
        self.start()
        stop(self.subscribe("a1", "desk", "n > 0").process)
        self.publish("a1", [{"n": 1}])
        self.back_up()
        witness = self.subscribe("a2", "witness", "n < 0")
        self.assertEqual(stop(self.process), 0)
        shutil.rmtree(self.folder / "cluster")
        shutil.copytree(self.folder / "backup", self.folder / "cluster")
        self.pass_for_a_power_cut()
        self.start()
        self.assertEqual(witness.next().get("code"), "data_lost")

        server = "--server", self.brokers["a1"]["client"]
        wait_until(lambda: "in doubt" in weir("session", "show", "desk", *server).stdout, "the doubt to show")
        result = weir("sub", "--session", "desk", "--resume", "--list", "--json", *server)
        lines = [json.loads(line) for line in result.stdout.splitlines()]
        self.assertNotIn("subscriptions", [line["type"] for line in lines])
        self.assertEqual(lines[-1].get("code"), "data_lost")
        next_process = self.resume("a1", "desk", "--accept-gap", "--list")
        while (line := next_process.next())["type"] == "event":
            pass
        self.assertEqual([held["id"] for held in line["subscriptions"]], [1])

    def check_that_ids_rise(self, is_noticed):
        self.start()
        self.assertEqual(self.publish_one("known"), 1)
        self.back_up()
        forgotten = {name: self.publish_one(name) for name in ("known", "new")}
        self.assertEqual(stop(self.process), 0)

        shutil.rmtree(self.folder / "cluster")
        shutil.copytree(self.folder / "backup", self.folder / "cluster")
        if not is_noticed:
            self.pass_for_a_power_cut()
        self.start()
        if is_noticed:
            self.assertEqual(self.resume("a1", "desk").next().get("code"), "data_lost")  # It may have been made since.
        desk = self.resume("a1", "desk", *["--create"] * is_noticed)
        self.assertEqual(desk.change("subscribe", 1, "n = 1")["type"], "ack")
        for name, earlier in forgotten.items():
            number = self.publish_one(name)
            self.assertTrue(earlier < number < 2**63, (earlier, number))
            self.assertEqual(desk.next()["id"], f"{name}:{number}")

    def test_ids_rise_though_the_whole_cluster_is_restored(self):
        self.check_that_ids_rise(is_noticed=True)

    def test_they_do_though_nothing_shows_the_restore(self):
        self.check_that_ids_rise(is_noticed=False)


if __name__ == "__main__":
    unittest.main()
