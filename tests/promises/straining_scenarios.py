"""Brokers that lack processor time, and edges that are given more than they can do."""
from cluster import sleep
from moving_scenarios import MovingScenarios, Notices
from overload import Wave


class StrainingScenarios(MovingScenarios):
    def starved_broker(self) -> None:
        """It runs for a small part of the time, in slices that may come near to the time-outs. Then another broker may fail beside it."""
        cluster, (name, partner), notices = self.cluster, self.pair(), Notices(self.cluster)
        share, period = self.rng.choice([0.03, 0.03, 0.1, 0.3]), self.rng.choice([0.1, 0.1, 0.3, 0.45])
        with cluster.starving(name, share, period):
            sleep(self.rng.choice([0, 3, 6]))
            self.flows("starved", f"{name} runs for {share} of every {period} s"), self.bounce_clients(3), sleep(3)
            if self.rng.random() < .6:
                self.strike(self.rng.choice([partner, self.anyone(name)])), self.moment(), self.moment()
            elif self.rng.random() < .5:
                self.come_back(name), self.moment()
        self.record.note("strain", signs={"brokers that gave up roles for being slow": len(notices.find(r" (broker_became_slow) "))})

    def events_held_back(self) -> dict[str, int]:
        self.cluster.status()
        return {broker["name"]: (broker.get("report") or {}).get("counters", {}).get("events_held_back", 0)
                for broker in self.cluster.last_status.get("brokers", [])}

    def overload(self) -> None:
        """A tenant with no quota of work makes the edges late, and its publisher is slowed."""
        self.send_a_wave("unbounded")

    def dear_tenant(self) -> None:
        """One with the usual quotas is separated instead, and its sessions catch up at their own pace."""
        self.send_a_wave("dear")

    def send_a_wave(self, tenant: str) -> None:
        before, notices = self.events_held_back(), Notices(self.cluster)
        wave = Wave(self.load, tenant)
        if not wave.is_ready:
            self.not_set_up("the dear filters were not acknowledged")
        self.cluster.fault("overload", tenant=tenant)
        publishing = self.record.spawn(wave.run, 15)
        sleep(self.rng.uniform(1, 4))
        if self.rng.random() < .7:
            self.strike(self.anyone()), self.bounce_clients(3)
        self.flows("overload", f"the tenant {tenant} overloads the edges")
        publishing.join(), self.mend_all(), wave.finish()
        held_back = sum(max(0, count - before.get(name, 0)) for name, count in self.events_held_back().items())
        self.record.note("strain", signs={"events held back": held_back, "tenants separated": len(notices.find(r" (tenant_separated) "))})
