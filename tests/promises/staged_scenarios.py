"""Faults that do harm only if something is put in their way first: a request in the network, an absent session, a backlog."""
import itertools

from cluster import now, sleep, wait
from scenarios import Scenarios

PACKETS = [4, 4, 5, 5, 6, 7, 9]  # Somewhere among these a command's handshake ends, and each of its requests is sent.


class StagedScenarios(Scenarios):
    # ---- Parts ----

    def send_sessions_away(self):
        """What is published from now on must be kept on the disks for them."""
        actors = self.rng.sample([actor for actor in self.load.actors if actor.role == "sub" and not actor.is_steady], 14)
        for actor in actors:
            actor.is_away = True

    def call_sessions_back(self):
        for actor in self.load.actors:
            actor.is_away = False

    def steady_publishers(self):
        return [actor for actor in self.load.actors if actor.role == "pub" and actor.is_steady]

    def power_off(self, *names):
        """None has time to notice that the others have gone."""
        self.cluster.pause(*names), self.cluster.kill(*names)

    def not_set_up(self, why):
        self.record.note("not_set_up", why=why)

    def order_by_broken_paths(self, *words, **notes):
        """Gives one order several times at once. Each command's path to its first broker breaks at another point."""
        cluster, results = self.cluster, []
        paths = [(cluster.strand(name, packets), name) for packets in PACKETS for name in [self.anyone()]]
        for thread in [self.record.spawn(lambda source, name: results.append(cluster.order(*words, host=source, first=name, **notes)), *path)
                       for path in paths]:
            thread.join()
        return results

    # ---- Requests from the past ----

    def stranded_deletes(self):
        """A delete succeeds by another path, the name is used again, and then the first copy of the request arrives."""
        actors = [actor for actor in self.load.actors if actor.role == "sub" and not actor.is_steady and not actor.is_stomp]
        lives = {actor: actor.life for actor in actors}
        for actor, packets in zip(self.rng.sample(actors, len(actors)), itertools.cycle([4, 5, 4, 6, 4, 5, 7])):
            actor.strands_after, actor.next_fault = packets, "stranded_delete"
        is_renewed = lambda actor: actor.life != lives[actor] and getattr(actor.process, "answered", 0)
        wait(lambda: all(map(is_renewed, actors)), 8)
        if not wait(lambda: any(map(is_renewed, actors)), 30):
            self.not_set_up("no session was deleted and made again")
        for actor in actors:
            actor.is_away = self.rng.random() < .5
        self.cluster.release_stranded(), self.call_sessions_back()

    def stranded_orders(self):
        """An order's first copy arrives after a later order has undone it."""
        for play in self.rng.sample([self.stranded_credential, self.stranded_entitlement, self.stranded_drain], 3):
            play()

    def stranded_credential(self):
        with self.load.tenant_lock:
            issued = [done.stdout.strip() for done in self.order_by_broken_paths("tenant", "issue", "rotating") if done.returncode == 0]
            for credential in issued:
                self.load.revoke(credential)
            self.cluster.release_stranded()
            self.load.try_revoked(len(issued)) if issued else self.not_set_up("no credential was issued")

    def stranded_entitlement(self):
        with self.load.tenant_lock:
            wide = f"qty >= 0 OR u = -{next(self.load.serials)}"
            self.order_by_broken_paths("tenant", "set", "moving", "--end-sessions", "--entitlement", wide, tenant="moving", entitlement=wide)
        self.load.change_entitlement(), sleep(1), self.cluster.release_stranded()

    def stranded_drain(self):
        cluster, name = self.cluster, self.anyone()
        self.order_by_broken_paths("drain", name, "--timeout", "4")
        is_undone = self.load.insist("drain", name, "--undo", "--timeout", "30")
        cluster.release_stranded()
        if not is_undone or not wait(lambda: cluster.status() or cluster.last_status.get("brokers"), 30, 0.3):
            return self.record.note("stuck", what=f"the drain of {name} could not be undone")
        found = next("draining" if broker["draining"] else "active" for broker in cluster.last_status["brokers"] if broker["name"] == name)
        self.record.note("standing", node=name, ordered="active", found=found)
        self.load.insist("drain", name, "--undo", "--timeout", "30")

    # ---- Machines ----

    def replaced_broker_returns(self):
        """A dead or frozen broker is replaced at a new address, as the guide says. Then its old machine boots, or wakes."""
        cluster, name = self.cluster, self.pair()[0]
        self.strike(name, self.rng.choice(["kill", "pause"])), sleep(2)
        old = cluster.replace(name)
        if not wait(cluster.status, 75, 0.3):
            self.record.note("stuck", what=f"75 s after {name} was replaced, status says {cluster.last_status.get('problems')}")
        sleep(4), self.send_sessions_away()  # Its logs have moved back.
        old.come_back(), sleep(self.rng.uniform(8, 16))
        self.flows("one_failure", f"the old machine of {name} is back")
        if self.rng.random() < .5:  # The old one must not take the chance.
            self.come_back(name, "same"), sleep(4)
        old.switch_off(), self.beside(self.load.insist, "drain", name, "--stopped"), self.call_sessions_back()

    def any_host(self):
        return self.cluster.of[self.anyone()]["host"]

    def host_stays_out(self):
        """All the brokers of one machine fail together, with its etcd member."""
        cluster, host = self.cluster, self.any_host()
        names, how = cluster.on_host(host), self.rng.choice(["kill", "kill", "pause", "cut"])
        if how == "cut":
            cluster.cut([host], sorted({node["host"] for node in cluster.of.values()} - {host}), self.rng.choice(["both", "in", "out"]))
        else:
            self.power_off(*names) if how == "kill" else cluster.pause(*names)
        self.flows("host_failure", f"{how} of the host of {names}"), self.moment()

    def host_is_replaced(self):
        """One machine comes back with all its disks empty, perhaps while the other brokers are held up."""
        cluster = self.cluster
        names = cluster.on_host(self.any_host())
        self.send_sessions_away(), sleep(2), self.power_off(*names)
        for name in names:
            cluster.change_disk(name, "empty")
        sleep(self.rng.choice([0, 0.5, 3]))
        is_held_up = self.rng.random() < .6
        is_held_up and cluster.pause(*(name for name in cluster.brokers if name not in names))
        cluster.start(*names), self.call_sessions_back(), self.bounce_clients(), sleep(self.rng.uniform(6, 12) if is_held_up else 1)

    def successive_primaries(self):
        """A log loses its primary, and then the next. A third broker, which may hold a third copy, has just been stalled or lost its disk."""
        cluster, log = self.cluster, self.rng.choice(sorted(self.cluster.holders()))
        for _ in range(2):
            primary, backup = cluster.holders()[log]
            site = cluster.site(cluster.of[backup]["site"])
            others = [name for name in site if name not in (primary, backup)] or [self.anyone(primary, backup)]
            how = self.rng.choice(["sound", "stalled", "empty", "old"])
            if how == "stalled":
                cluster.pause(*others), sleep(self.rng.uniform(0.2, 1.5))
            elif how != "sound":
                cluster.snapshot(third := self.rng.choice(others)), sleep(1), self.come_back(third, how), self.moment()
            self.strike(primary, self.rng.choice(["kill", "kill", "pause"])), cluster.resume(*others)
            sleep(self.rng.choice([0.03, 0.1, 0.3, 1, 2]))
            self.strike(backup, self.rng.choice(["kill", "kill", "pause"])), self.moment()
            self.come_back(self.rng.choice([primary, backup])), self.moment(), self.mend_all()
            if not wait(lambda: cluster.status() and log in cluster.holders(), 30):
                return
            self.has_lost_disk = False

    # ---- Sites, with `copies=two-sites` ----

    def site_is_lost(self):
        """All its brokers and its etcd member go at once. The others carry on, and it comes back with empty disks."""
        cluster, site = self.cluster, self.rng.randrange(3)
        names = [name for name in cluster.brokers + cluster.etcd if cluster.of[name]["site"] == site]
        self.send_sessions_away(), sleep(2), self.power_off(*names)
        self.flows("site_failure", f"the loss of {names}"), self.call_sessions_back(), self.bounce_clients(), self.moment()
        for name in names:
            cluster.change_disk(name, "empty")

    def site_is_isolated(self):
        """It is cut off with its clients, and must acknowledge nothing, while the others carry on."""
        cluster, site = self.cluster, self.rng.randrange(3)
        cluster.cut([f"127.{site + 1}.0.0/16"], [f"127.{other + 1}.0.0/16" for other in range(3) if other != site])
        began = self.record.time()
        self.flows("site_failure", f"site {site} is cut off", among=lambda actor: actor.site != site), sleep(2)
        self.record.note("isolated", network=f"127.{site + 1}.", began=began)

    # ---- Disks ----

    def io_errors_at_start(self):
        """A site starts while its storage fails for a few seconds. Nothing on the disks is damaged."""
        cluster = self.cluster
        names, kind = cluster.site(self.rng.randrange(len(cluster.sites))), self.rng.choice(["reads", "listings", "opens"])
        self.send_sessions_away(), sleep(3), self.power_off(*names)
        cluster.may_refuse.update(names)
        for name in names:
            cluster.fail_io(name, kind)
        cluster.start(*names), sleep(self.rng.uniform(1, 3)), cluster.heal_disks()
        sleep(1), cluster.start(*names), sleep(3)
        if self.rng.random() < .5:  # What they have done to their files shows only at the next start.
            self.power_off(*names)
        cluster.start(*names), self.call_sessions_back()

    def damage_on_both_holders(self):
        """One bit flips on each holder of a stream, in different events, so every event is still whole on one disk."""
        cluster, feed, marks = self.cluster, self.rng.choice(self.steady_publishers()[:2]), []
        self.send_sessions_away(), sleep(2)
        for _ in range(2):  # The first is answered before the second is sent, so they are not in one record.
            marks.append("mark%x" % self.rng.getrandbits(64))
            event = feed.next_event(feed.process) | {"$payload": marks[-1]}
            event.pop("", None)  # An attribute without a name is there to be refused, and then reaches no disk.
            feed.extra.append(event)
            wait(lambda: not feed.extra, 10), sleep(0.5)
            self.load.expect_progress("recovery", 40, "with no fault", among=lambda actor: actor is feed), sleep(self.rng.uniform(0.1, 2))
        self.power_off(*cluster.brokers)
        holders = [name for name in cluster.brokers if all(cluster.places_of(name, mark) for mark in marks)]
        if len(holders) < 2:
            self.not_set_up(f"the marked events are only at {holders}")
        else:
            for name, mark in zip(self.rng.sample(holders, 2), marks):
                cluster.flip(name, mark)
        for name in self.rng.sample(cluster.brokers, len(cluster.brokers)):
            cluster.start(name), sleep(self.rng.choice([0, 0, 0.3]))
        self.call_sessions_back()

    def publish_in_bulk(self, seconds, until):
        feeds, deadline = self.steady_publishers(), now() + seconds
        while now() < deadline and not until():
            for feed in feeds:
                if not feed.extra and feed.process.sent - feed.process.answered < 20:
                    feed.extra += [{"u": next(self.load.serials), "sym": "bulk", "$payload": "b" * 40_000} for _ in range(4)]
            sleep(0.05)

    def disks_really_fill(self):
        """Events that absent sessions are owed fill small disks, and then a broker fails. Nobody brings larger disks."""
        cluster, feeds = self.cluster, self.steady_publishers()
        for name in cluster.brokers:
            cluster.fill(name, 72 << 20)  # The reserve is 32 MiB of that.
        self.send_sessions_away()
        refusals = lambda: sum(feed.process.refused_for_room for feed in feeds)
        before = refusals()
        self.publish_in_bulk(60, until=lambda: refusals() > before + 20)
        self.record.note("filled", refusals=refusals() - before, free=cluster.free_bytes())
        self.strike(victim := self.pair()[0], self.rng.choice(["kill", "kill", "both"]))
        self.publish_in_bulk(4, until=lambda: False), sleep(self.rng.uniform(2, 8))
        self.rng.random() < .3 and self.come_back(victim, "empty")
        cluster.mend(), cluster.start(*cluster.brokers), self.call_sessions_back()

        def is_taking_events():
            counts = [(feed.process, feed.process.acknowledged) for feed in feeds]
            return wait(lambda: all(process.acknowledged > count for process, count in counts), 2)
        if not wait(lambda: cluster.status() and is_taking_events(), 75, 0.3):
            self.record.note("stuck", what=f"75 s after all were back, with {cluster.free_bytes()} bytes free, publishes are not taken or "
                                           f"status says {cluster.last_status.get('problems')}", status=cluster.last_status)
