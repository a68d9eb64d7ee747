"""A tenant's charge bounds the memory that its filters take, that memory comes back, and no light tenant pays for it."""

import json
import random
import unittest

from harness import stop, wait_until, weir
from load_harness import LoadTest, subscribe_all

ALTERNATIVES = " AND ".join(f"(a{n} = 1 OR b{n} = 1)" for n in range(5))
MIB = 1 << 20


class TenantMemory(LoadTest):
    def start(self, *options):
        self.up_secure(3, 1, *options)
        self.await_health()
        honest = self.tenant("add", "honest")
        self.subscribers = [self.listen(honest, f"desk-{name}", "level < 30", via=name) for name in self.brokers]
        self.hoarder = self.session(self.tenant("add", "hoarder"), "hoard")
        self.before = self.memory()

    def memory(self):
        return {name: self.report(name)["gauges"]["memory_used_bytes"] for name in self.brokers}

    def growth(self):
        return max(used - self.before[name] for name, used in self.memory().items())

    def selectors(self, filters, values):
        """No two filters name the same value."""
        unused = iter(random.Random(1).sample(range(10**7), filters * values))
        sets = (", ".join(str(next(unused)) for _ in range(values)) for _ in range(filters))
        return [f"{ALTERNATIVES} AND x IN ({each})" for each in sets]

    def check_the_charge(self, selectors):
        self.start()
        self.assert_all_acknowledged(subscribe_all(self.hoarder, selectors))
        listing = lambda: json.loads(weir("tenant", "list", "--json", "--server", self.server).stdout)["tenants"]
        charge = lambda: next(tenant["used"]["filter_bytes"] for tenant in listing() if tenant["name"] == "hoarder")
        wait_until(lambda: self.growth() > 30 * MIB, "the filters to show in the readings")
        taken = self.growth()
        self.assertLess(taken, charge())
        stop(self.hoarder.process)
        wait_until(lambda: self.growth() < taken / 4, "the memory to come back")

    def test_large_sets_of_new_values_take_no_more_than_their_charge(self):
        self.check_the_charge(self.selectors(64, 1000))

    def test_nor_do_small_ones(self):
        self.check_the_charge(self.selectors(1200, 20))

    def test_nor_do_filters_that_share_their_values_and_cannot_be_merged(self):
        values = ", ".join(str(value) for value in range(200))
        bands = (f"y BETWEEN {10 * number} AND {10 * number + 1}" for number in range(800))
        self.check_the_charge([f"{ALTERNATIVES} AND x IN ({values}) AND {band}" for band in bands])

    def test_a_light_tenant_is_not_shed_for_the_memory_of_one_that_has_been(self):
        self.start("--set", "memory_limit=64MiB")
        # No answer is awaited, since a tenant that is unloaded again and again gets them only after long pauses.
        for number, selector in enumerate(self.selectors(100, 1000)):
            self.hoarder.process.stdin.write(json.dumps({"op": "subscribe", "id": number, "filter": selector}) + "\n")
            self.hoarder.process.stdin.flush()
            if self.notices("tenant_unloaded"):
                break
        wait_until(lambda: self.notices("tenant_refused") + self.notices("tenant_unloaded"), "the tenant to be shed")
        stop(self.hoarder.process)
        wait_until(lambda: max(self.memory().values()) < 48 * MIB, "the memory to come back")
        shed = self.notices("tenant_refused") + self.notices("tenant_unloaded")
        self.assertEqual({detail.split(":")[0] for detail in shed}, {"hoarder"})
        self.publish("a1", [{"level": 1}])
        for subscriber in self.subscribers:
            self.assertEqual(subscriber.events(1), [{"level": 1}])


if __name__ == "__main__":
    unittest.main()
