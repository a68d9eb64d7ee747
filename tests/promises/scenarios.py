"""The faults. Each scenario begins once `weir status` has exited 0, loses at most one broker's disk, and is mended afterwards."""
import re
import signal

from cluster import sleep, wait
from load import Actor

DISKS = ["same", "empty", "old", "damaged"]
PATIENCE = 25  # Seconds in which the cluster must get over one failure that lasts.


class Scenarios:
    def __init__(self, cluster, load, rng):
        self.cluster, self.load, self.rng, self.record = cluster, load, rng, cluster.record
        self.background, self.has_lost_disk, self.victim = [], False, None

    # ---- Parts ----

    def moment(self):
        """A wait that is often near to one of the cluster's own time-outs."""
        sleep(self.rng.choice([0, 0.003, 0.01, 0.03, 0.1, 0.3, 0.7, 0.8, 1.5, 3.1]) * self.rng.uniform(0.8, 1.25))

    def beside(self, work, *arguments):
        self.background.append(self.record.spawn(work, *arguments))

    def anyone(self, *but):
        return self.rng.choice([name for name in self.cluster.brokers if name not in but])

    def pair(self):
        holders = self.cluster.holders()
        kind = self.rng.choice(["stream", "stream", "sessions"])
        return self.rng.sample(holders[self.rng.choice(sorted(log for log in holders if log.startswith(kind)))], 2)

    def others(self, *but):
        return [name for name in self.cluster.of if name not in but]

    def come_back(self, name, how=None):
        how = "same" if self.has_lost_disk else how or self.rng.choice(DISKS)
        self.has_lost_disk |= how != "same"
        self.cluster.kill(name), self.cluster.change_disk(name, how), self.cluster.start(name)

    def strike(self, name, how=None):
        how = how or self.rng.choice(["kill", "kill", "pause", "both", "in", "out", "hang", "restart"])
        if how == "kill":
            self.cluster.kill(name)
        elif how == "restart":
            self.come_back(name, "same")
        elif how == "pause":
            self.cluster.pause(name)
        elif how == "hang" and self.cluster.is_up(name):
            self.cluster.slow_disk(name, 10**7, self.rng.choice([["writes"], ["writes", "reads"]]))
        elif how != "hang":
            self.cluster.cut([name], self.others(name) + ["127.0.0.0/9"] * (self.rng.random() < .5), how)
        return how

    def flows(self, rule, why, **options):
        sleep(1)
        return self.load.expect_progress(rule, PATIENCE, why, **options)

    def new_names(self):
        """Names that etcd has only just been told of."""
        for actor in self.rng.sample([one for one in self.load.actors if not one.is_steady and one.kind == "cli"], 2):
            if sum(one.name.startswith("new") for one in self.load.actors) < 8:
                Actor(self.load, actor.role, "cli", "feeds" if actor.role == "pub" else "main", f"new{len(self.load.actors)}", actor.site)

    def bounce_clients(self, count=6):
        """New processes must look their names up again."""
        for actor in self.rng.sample([one for one in self.load.actors if not one.is_steady and one.process], count):
            if process := actor.process:
                process.signal(signal.SIGKILL)

    def mend_all(self):
        cluster = self.cluster
        steps = [cluster.mend, cluster.heal_disks, lambda: cluster.resume(*cluster.of),
                 lambda: cluster.start(*cluster.brokers), lambda: cluster.start(*cluster.etcd)]
        for step in self.rng.sample(steps, len(steps)):
            step(), sleep(self.rng.choice([0, 0, 0, 0.05, 0.4]))

    def settle(self, why):
        cluster = self.cluster
        self.mend_all()
        self.record.note("mended")
        for thread in self.background:
            thread.join(100)
        is_healthy = wait(cluster.status, 75, 0.3)
        if not is_healthy:
            self.record.note("stuck", what=f"75 s after {why} was mended, status says {cluster.last_status.get('problems')}", status=cluster.last_status)
        if not (self.load.expect_progress("recovery", 40 if is_healthy else 5, f"after {why}") and is_healthy):
            self.record.note("remedy", what="all nodes are restarted, so that the run can go on", status=cluster.last_status)
            cluster.kill(*cluster.brokers, *cluster.etcd), cluster.start(*cluster.brokers, *cluster.etcd)
            if not wait(cluster.status, 40, 0.3):
                return False
        self.background, self.has_lost_disk = [], False
        cluster.may_exit.clear(), cluster.may_refuse.clear()
        return True

    # ---- Scenarios ----

    def one_broker_stays_out(self):
        name = self.anyone()
        self.rng.random() < .5 and self.cluster.snapshot(name)
        how = self.strike(name, self.rng.choice(["kill", "pause", "both", "in", "out", "hang"]))
        self.flows("one_failure", f"{how} of {name}")
        self.moment()
        self.rng.random() < .7 and self.come_back(name)

    def lost_disk_at_once(self):
        """Status has just said that one more failure is safe."""
        for _ in range(3):
            self.come_back(self.anyone(), self.rng.choice(DISKS[1:]))
            if not wait(self.cluster.status, 30):
                return
            self.has_lost_disk = False

    def flapping(self):
        names = self.pair()
        for _ in range(self.rng.randint(3, 6)):
            self.strike(self.rng.choice(names), self.rng.choice(["pause", "pause", "both", "in", "out", "restart"]))
            sleep(self.rng.uniform(0.55, 1.1))
            self.cluster.mend(), self.cluster.resume(*names), self.moment()

    def failure_during_recovery(self):
        first, second = self.pair()
        self.rng.random() < .5 and self.cluster.snapshot(first)
        self.strike(first), self.moment(), self.strike(second), self.moment()
        self.rng.random() < .4 and self.strike(self.anyone(first, second))
        self.rng.random() < .5 and self.bounce_clients()
        for name in self.rng.sample([first, second], 2):
            self.rng.random() < .7 and self.come_back(name)
            self.moment()
        self.strike(self.rng.choice([first, second])), self.moment()

    def broken_link_and_its_proxy(self):
        a, b = self.pair() if self.rng.random() < .4 else (a := self.anyone(), self.anyone(a))
        self.cluster.cut([a], [b], way := self.rng.choice(["both", "in", "out"]))
        self.flows("link", f"cut {way} between {a} and {b}")
        self.cluster.status()
        text = "".join((self.cluster.logs / f"{name}.log").read_text(errors="replace") for name in (a, b))
        named = re.findall(r"\b[a-c]\d\b", max(re.findall(r".* link_proxied .*", text), default=""))
        self.strike(next((name for name in named if name not in (a, b)), None) or self.anyone(a, b), self.rng.choice(["kill", "pause"]))
        sleep(2), self.moment()

    def proxied_clients(self):
        cluster, target = self.cluster, self.anyone()
        hosts = [actor.host for actor in self.load.actors if self.rng.random() < .8]
        cluster.cut([target], hosts, way := self.rng.choice(["both", "in", "out"]))
        self.flows("client_link", f"cut {way} between {target} and clients")
        for round in range(2):
            cluster.status("--timeout", "1")
            proxies = [broker["name"] for broker in cluster.last_status.get("brokers", [])
                       if (broker.get("report") or {}).get("gauges", {}).get("proxied_clients")]
            self.record.note("proxies", names=proxies)
            victim = self.rng.choice(proxies + [target] * round or [target])
            how = self.strike(victim, self.rng.choice(["kill", "kill", "pause", "restart"]))
            self.rng.random() < .5 and self.bounce_clients(3)
            self.flows("client_link", f"{how} of {victim}, with clients cut from {target}") if round == 0 else sleep(1)
            cluster.resume(victim), cluster.start(victim), sleep(2)

    def late_requests(self):
        """Requests are stranded in the network, their senders go on by other paths or die, and then the requests arrive."""
        actors = [actor for actor in self.load.actors if not actor.is_steady]
        self.cluster.cut_after([actor.host for actor in actors], self.rng.sample(self.cluster.brokers, 2), self.rng.choice([4, 4, 5, 6]))
        for _ in range(2):
            for actor in actors:
                actor.next_fault = self.rng.choice(["kill", "fence", "delete", "delete", None])
            sleep(self.rng.uniform(2.5, 4))
        self.cluster.mend(), sleep(5)

    def long_absence(self):
        """Sessions are away while their events change hands, and brokers fail during the replay."""
        actors = self.rng.sample([actor for actor in self.load.actors if actor.role == "sub" and not actor.is_steady], 14)
        for actor in actors:
            actor.is_away = True
        for _ in range(3):
            sleep(2), self.come_back(self.anyone(), self.rng.choice(DISKS[1:]))
            self.has_lost_disk = not wait(self.cluster.status, 30)
        for actor in actors:
            actor.is_away = False
        sleep(self.rng.uniform(0.05, 0.25))
        self.strike(self.anyone()), self.moment(), self.bounce_clients(), self.strike(self.anyone()), self.moment()

    def site_cut_off(self):
        cluster, site = self.cluster, self.rng.randrange(len(self.cluster.sites))
        if len(cluster.sites) == 1:
            return self.random_partition()
        rest = [f"127.{other + 1}.0.0/16" for other in range(len(cluster.sites)) if other != site]
        cluster.cut([f"127.{site + 1}.0.0/{self.rng.choice([16, 24])}"], rest, self.rng.choice(["both", "both", "in", "out"]))
        sleep(self.rng.uniform(1, 4)), self.new_names(), self.bounce_clients(4)
        self.rng.random() < .7 and self.come_back(self.anyone())
        sleep(self.rng.uniform(1, 6))
        cluster.mend(), self.moment()
        self.rng.random() < .6 and self.strike(self.anyone())
        self.moment()

    def random_partition(self):
        for _ in range(3):
            side = self.rng.sample(list(self.cluster.of), self.rng.randint(2, len(self.cluster.of) // 2))
            self.cluster.cut(side, self.others(*side), self.rng.choice(["both", "both", "in"]))
            sleep(self.rng.uniform(0.8, 4))
            self.rng.random() < .7 and self.cluster.mend()

    def bad_network(self):
        side = self.rng.choice([[self.anyone()], ["127.1.0.0/24"], ["127.1.0.0/24", "127.2.0.0/24", "127.3.0.0/24"]])
        self.cluster.spoil(side, ["127.1.0.0/16", "127.2.0.0/16", "127.3.0.0/16"],
                           *self.rng.choice([(8, "drop"), (0.3, "reject with tcp reset"), (2, "reject with tcp reset")]))
        sleep(4)
        self.rng.random() < .5 and self.come_back(self.anyone())
        sleep(3)

    def everything_restarts(self):
        cluster = self.cluster
        names = self.rng.choice([cluster.brokers, list(cluster.of), list(cluster.of), cluster.site(self.rng.randrange(len(cluster.sites)))])
        self.beside(self.load.rotate_credential), self.moment()
        self.rng.random() < .5 and (self.strike(self.anyone()), self.moment())
        cluster.kill(*names, number=self.rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        self.rng.random() < .5 and self.bounce_clients(12)
        for name in self.rng.sample(names, len(names)):
            cluster.start(name) if name in cluster.etcd else self.come_back(name)
            sleep(self.rng.choice([0, 0, 0.1, 0.8]))
        if self.rng.random() < .5:
            self.moment(), cluster.kill(*self.rng.sample(names, len(names) // 2)), self.moment()

    def staggered_power_cut(self):
        """A site's machines go down a moment apart, in the middle of each other's failovers, and one disk does not come back well."""
        cluster = self.cluster
        names = cluster.site(self.rng.randrange(len(cluster.sites)))
        self.rng.random() < .5 and cluster.snapshot(self.rng.choice(names))
        for name in names:
            self.rng.random() < .5 and cluster.slow_disk(name, self.rng.choice([60, 150]))
        for name in self.rng.sample(names, len(names)):
            cluster.kill(name), sleep(self.rng.choice([0, 0.02, 0.05, 0.1, 0.2]))
        for name in self.rng.sample(names, len(names)):
            self.come_back(name), sleep(self.rng.choice([0, 0, 0.3]))

    def large_packets_lost(self):
        """As with a wrong MTU: connections are made and heartbeats pass."""
        name = self.anyone()
        those = self.rng.choice([[self.anyone(name)], [other for other in self.cluster.brokers if other != name], [actor.host for actor in self.load.actors]])
        self.cluster.rule([name], those, "meta length > 1400 drop", True), self.cluster.fault("cut", these=[name], those=those, way="large packets")
        sleep(2), self.flows("client_link" if "." in those[0] else "link", f"large packets lost between {name} and {those[:3]}")

    def etcd_is_founded_again(self):
        """Two members lose their disks while the third is out of reach, and it then returns without a restart."""
        cluster, (away, *others) = self.cluster, self.rng.sample(self.cluster.etcd, 3)
        rebuilds = lambda: sum(path.read_text(errors="replace").count(" etcd_rebuilt") for path in cluster.logs.glob("[abc]?.log"))
        before = rebuilds()
        self.strike(away, self.rng.choice(["pause", "both"])), self.new_names(), self.load.rotate_credential(), cluster.kill(*others)
        for member in others:
            cluster.change_disk(member, "empty"), cluster.start(member)
        cluster.snapshots = {name: path for name, path in cluster.snapshots.items() if name not in cluster.etcd}
        if not wait(lambda: rebuilds() > before, 40, 0.5):  # If it came back now, they would rightly wait for an operator.
            cluster.kill(away), cluster.change_disk(away, "empty")
        self.bounce_clients(), cluster.mend(), cluster.resume(away), self.moment(), self.strike(self.anyone(), "kill"), sleep(2)

    def etcd_member(self):
        cluster, member = self.cluster, self.rng.choice(self.cluster.etcd)
        cluster.snapshot(member), self.new_names(), self.beside(self.load.rotate_credential), self.moment()
        self.strike(member, self.rng.choice(["kill", "pause", "both", "in", "out"]))
        self.moment(), self.strike(name := self.anyone(), "kill")
        self.flows("one_failure", f"kill of {name} with {member} out")
        cluster.kill(member), cluster.change_disk(member, self.rng.choice(DISKS)), cluster.start(member)
        self.moment(), self.come_back(name)
        self.rng.random() < .5 and (self.moment(), cluster.kill(member))

    def etcd_is_down(self):
        cluster, members = self.cluster, self.rng.sample(self.cluster.etcd, self.rng.choice([2, 3]))
        sleep(4)  # Logs that were moving back have arrived.
        was_open = {actor.process for actor in self.load.actors if actor.process and actor.process.is_open}
        is_calm = cluster.status() and not re.search(r'learner\': \'\w', str(cluster.last_status))
        self.rng.choice([cluster.kill, cluster.pause])(*members)
        is_calm and self.flows("without_etcd", "etcd down", among=lambda actor: actor.is_steady and actor.process in was_open)
        self.new_names(), self.beside(self.load.change_entitlement)
        for name in self.pair()[:self.rng.choice([1, 2])]:
            self.strike(name), self.moment()
            self.rng.random() < .5 and self.come_back(name)
        sleep(self.rng.uniform(1, 5))

    def etcd_goes_back(self):
        """etcd forgets a takeover, new names and a revocation, while the witnesses that know of them are struck."""
        cluster, rng = self.cluster, self.rng
        for member in cluster.etcd:
            cluster.snapshot(member)
        witness = rng.choice(cluster.witnesses())
        cluster.snapshot(witness)
        self.load.rotate_credential() if rng.random() < .7 else self.load.change_entitlement()
        self.new_names()
        absent = rng.choice([witness, self.anyone()])
        self.strike(absent, rng.choice(["kill", "pause", "both"]))
        sleep(rng.uniform(1.5, 5))
        if rng.random() < .4:
            self.strike(self.anyone(absent), "kill"), self.moment()
        cluster.kill(*cluster.etcd)
        witnesses, how = cluster.witnesses(), rng.choice(["old", "old", "empty", "outvoted"])
        plan = rng.choice(["none", "some", "some", "all"])
        struck = {"none": [], "some": rng.sample(witnesses, rng.randint(1, len(witnesses))), "all": cluster.brokers}[plan]
        for name in struck:
            self.strike(name, rng.choice(["kill", "kill", "pause", "both"]) if plan == "some" else "kill")
        for member in cluster.etcd[:2] if how == "outvoted" else cluster.etcd:
            cluster.change_disk(member, "empty" if how == "empty" else "old")
        cluster.start(*cluster.etcd[:2] if how == "outvoted" else cluster.etcd)
        self.bounce_clients(10)
        cluster.resume(absent), cluster.start(absent)
        sleep(rng.uniform(1, 4)), self.beside(self.load.try_revoked)
        for name in rng.sample(struck, len(struck)):
            cluster.resume(name), cluster.start(name), sleep(rng.choice([0, 0, 0.3, 1]))
        cluster.mend(), cluster.start(*cluster.brokers), self.moment()
        if rng.random() < .6:  # During the rebuild.
            self.come_back(rng.choice([witness, self.anyone()])) if rng.random() < .7 else cluster.kill(*rng.sample(cluster.etcd, 2))
        self.bounce_clients(6)
        for member in cluster.etcd:  # It may not later go forward again to a state from before this.
            del cluster.snapshots[member]

    def etcd_is_rebuilt(self):
        self.beside(lambda: self.cluster.order("rebuild-etcd", "--timeout", "60", limit=70))
        self.new_names(), self.beside(self.load.rotate_credential), sleep(self.rng.uniform(0, .3))
        name = self.anyone()
        self.strike(name), self.moment(), self.bounce_clients(), self.come_back(name)

    def failing_disks(self):
        first, second = self.pair()
        self.cluster.slow_disk(first, delay := self.rng.choice([150, 450, 1500, 10**7]), self.rng.choice([["writes"], ["writes", "reads"]]))
        self.flows("one_failure", f"a disk that takes {delay} ms at {first}") if self.rng.random() < .4 else self.moment()
        self.strike(second), self.moment()
        self.come_back(self.rng.choice([first, second]), "same"), sleep(2)

    def full_disks(self):
        cluster = self.cluster
        name = self.rng.choice(sorted(cluster.in_memory - cluster.retired))
        names = self.rng.choice([[name], cluster.site(cluster.of[name]["site"]), sorted(cluster.in_memory - cluster.retired)])
        for one in names:
            cluster.fill(one, self.rng.choice([0, 100_000, 5 << 20, 20 << 20]))
        sleep(self.rng.uniform(1, 4))
        self.strike(victim := self.rng.choice(names)), self.moment()
        self.rng.random() < .6 and self.come_back(victim)
        self.bounce_clients(4), sleep(self.rng.uniform(1, 4))

    def drain_under_faults(self):
        cluster, (name, partner) = self.cluster, self.pair()
        is_retired = self.rng.random() < .4 and len(cluster.brokers) > 4
        drain = self.record.spawn(lambda: self.load.insist("drain", name, "--timeout", "30", *["--retire"] * is_retired))
        sleep(self.rng.choice([0.02, 0.05, 0.1, 0.3]))
        self.strike(self.rng.choice([name, partner, self.anyone(), self.rng.choice(cluster.etcd)]), self.rng.choice(["kill", "pause", "both", "in"]))
        self.moment(), self.moment(), self.mend_all()
        drain.join(120)
        if drain.is_alive():
            return self.record.note("stuck", what=f"the drain of {name} did not finish")
        cluster.kill(name), cluster.change_disk(name, self.rng.choice(DISKS))  # A drained broker has nothing to lose.
        self.flows("drain", f"{name} stopped after its drain")
        other = self.anyone(name)
        if self.rng.random() < .6:
            self.come_back(other), self.moment()
        cluster.start(name), self.moment()
        self.load.insist("drain", name, "--undo", "--timeout", "30")

    def replace_a_broker(self):
        """One dies for good and is retired, and a new one joins under faults."""
        cluster, gone = self.cluster, self.anyone()
        if max(cluster.sites) >= 9:
            return
        cluster.kill(gone)
        self.flows("one_failure", f"kill of {gone}")
        cluster.sites[cluster.of[gone]["site"]] += 1
        cluster.make_plan(), cluster.start(new := list(cluster.of)[-1])
        cluster.retired.add(gone)
        self.beside(lambda: self.load.insist("drain", gone, "--retire", "--timeout", "30") and self.load.insist("drain", gone, "--stopped"))
        self.moment(), self.strike(self.rng.choice([new, self.rng.choice(cluster.etcd)]), self.rng.choice(["kill", "pause", "both"])), self.moment()

    def rolling_restart(self):
        for name in self.rng.sample(list(self.cluster.of), 4):
            self.cluster.kill(name, number=signal.SIGTERM), self.cluster.start(name)
            if not wait(self.cluster.status, 30):
                return

    def tenants_change(self):
        self.beside(self.load.rotate_credential), self.beside(self.load.change_entitlement)
        sleep(self.rng.uniform(0, 0.08))
        name = self.anyone()
        self.strike(name), self.moment(), self.bounce_clients()
        self.rng.random() < .5 and self.cluster.kill(*self.rng.sample(self.cluster.etcd, 2))
        self.come_back(name, "old"), self.beside(self.load.try_revoked), self.moment()

    def storm(self):
        cluster = self.cluster
        for _ in range(self.rng.randint(8, 16)):
            name = self.rng.choice(cluster.brokers * 2 + cluster.etcd)
            self.rng.choice([lambda: self.strike(name, "kill" if name in cluster.etcd else None), lambda: cluster.resume(*cluster.of), cluster.mend,
                             lambda: cluster.cut([name], [self.anyone(name)], self.rng.choice(["both", "in"])), self.mend_all,
                             lambda: self.come_back(self.anyone()), lambda: self.strike(self.anyone()), lambda: self.bounce_clients(3)])()
            self.moment()

    def quarantine(self):
        """One filter crashes whichever broker runs it. That may cost one broker, and its session loses nothing."""
        cluster = self.cluster
        victim = self.victim = self.victim or Actor(self.load, "sub", "cli", "main", "fatal", 0, is_steady=True)
        # The crash is planted in memmem(), which searches only for pieces of 16 bytes or more.
        victim.extra.append({"op": "subscribe", "id": 9, "filter": "memo LIKE '%fatal:match:planted%' OR qty = 5"})
        wait(lambda: victim.process and victim.process.answered > 3 and victim.process.is_alive(), 20)
        self.record.note("allow", code="quota_exceeded", life=victim.life)
        cluster.may_exit.update(cluster.brokers), (cluster.faults / "fatal").touch(), cluster.fault("fatal_filter")
        wait(lambda: not all(map(cluster.is_up, cluster.brokers)), 5), sleep(4)
        if all(map(cluster.is_up, cluster.brokers)):
            self.not_set_up("the fatal filter crashed no broker")
        (cluster.faults / "fatal").unlink()  # The bug is mended before crash_quarantine lets the session back in.
        self.flows("quarantine", "a filter crashed its broker", among=lambda actor: actor is not victim)
        self.record.note("brought_down", names=[name for name in cluster.brokers if not cluster.is_up(name)])
        if self.rng.random() < .5:
            self.strike(self.anyone(), "restart")

    # ---- Beyond what Weir must tolerate. Only the last scenario of a run may be one of these ----

    def both_copies_lost(self):
        """Sessions may end with data_lost, but none may go on with a gap."""
        cluster, names = self.cluster, self.pair()
        self.load.spares_sequenced = True
        sleep(4), cluster.status()
        logs = [log for log, pair in cluster.holders().items() if set(pair) == set(names)]
        self.record.note("allow", code="data_lost", nodes=names)
        with cluster.logs_out_of_reach():
            cluster.kill(*names)
            for name in names:
                cluster.change_disk(name, "empty"), cluster.start(name)
            sleep(3)
            for log in logs:
                wait(lambda: cluster.order("recover", log, "--on", self.rng.choice(names), "--empty").returncode == 0, 15, 1)
        sleep(3)


ORDINARY = ["one_broker_stays_out", "lost_disk_at_once", "flapping", "failure_during_recovery", "broken_link_and_its_proxy", "proxied_clients",
            "site_cut_off", "random_partition", "bad_network", "everything_restarts", "etcd_member", "etcd_is_down", "etcd_goes_back",
            "etcd_is_rebuilt", "failing_disks", "full_disks", "drain_under_faults", "replace_a_broker", "rolling_restart", "tenants_change",
            "storm", "quarantine", "late_requests", "long_absence", "staggered_power_cut", "large_packets_lost", "etcd_is_founded_again"]
