"""Faults while roles move by themselves, the loss of a site, and the upgrade from the last release."""
import re
import signal

from cluster import Cluster, sleep, wait
from scenarios import PATIENCE
from sequenced_load import tapes
from staged_scenarios import StagedScenarios


class Notices:
    """What the brokers log from now on."""

    def __init__(self, cluster: Cluster) -> None:
        self.starts = {path: path.stat().st_size for path in map(cluster.launcher.log, cluster.brokers)}

    def find(self, pattern: str) -> list[tuple[str, str]]:
        """Each broker that has logged it, with the pattern's group."""
        found = []
        for path, start in self.starts.items():
            with open(path, errors="replace") as log:
                log.seek(start)
                found += [(path.stem, match) for match in re.findall(pattern, log.read())]
        return found


class MovingScenarios(StagedScenarios):
    # ---- Moves ----

    def strike_in_move(self, what: str, names: list[str], is_under_way: bool) -> None:
        name = self.rng.choice(names)
        how = self.strike(name, self.rng.choice(["kill", "kill", "pause", "restart", "both", "in", "out"]))
        self.record.note("move", what=what, node=name, how=how, is_under_way=is_under_way)
        self.rng.random() < .5 and self.bounce_clients(3)
        if self.rng.random() < .6:
            self.flows("one_failure", f"{how} of {name} in a move of {what}")
        else:
            self.moment(), self.strike(self.rng.choice(names)), self.moment()

    def await_notice(self, notices: Notices, pattern: str, limit: float) -> list[tuple[str, str]]:
        """The clients are kept busy meanwhile, so that a fault can follow at once."""
        wait(lambda: self.cluster.warm() or notices.find(pattern), limit, 0.005)
        return notices.find(pattern)

    def relays_move(self) -> None:
        """A relay restarts, and its children go back to it. A broker fails as the first of them begins that move."""
        cluster = self.cluster
        wait(cluster.status, 30)
        relays = [broker["name"] for broker in cluster.last_status.get("brokers", [])
                  if any(link["role"] == "relay" for link in (broker.get("report") or {}).get("links", []))]
        if not relays:
            return self.not_set_up("no broker was a relay")
        relay, notices = self.rng.choice(relays), Notices(cluster)
        cluster.kill(relay), self.await_notice(notices, r" (relay_changed) ", 10), cluster.start(relay)
        notices, moved = Notices(cluster), rf" relay_changed ({relay})\b"
        if not self.await_notice(notices, moved, 30):
            return self.not_set_up("no stream changed its relay")
        self.strike_in_move("relays", cluster.brokers, len(notices.find(moved)) < len(cluster.brokers))

    def sessions_move(self) -> None:
        """A broker joins, and one fails as a session group is given to it. Another then retires, to keep the cluster's size."""
        cluster = self.cluster
        cluster.sites[0] += 1
        cluster.make_plan(), cluster.start(new := list(cluster.of)[-1])
        notices = Notices(cluster)
        if not (given := self.await_notice(notices, r" group_given_away (\S+) to ", 40)):
            return self.not_set_up("no session group was given away")
        giver, group = given[0]
        takeover = rf" took_over ({group}) "
        self.await_notice(notices, takeover, self.rng.choice([0, 0.05, 0.15, 0.6, 3]))
        self.strike_in_move("sessions", [giver, new, *cluster.holders().get(group, [])[1:]], not notices.find(takeover))
        self.mend_all()
        if wait(cluster.status, 75, 0.3) and self.load.insist("drain", gone := self.anyone(), "--retire", "--timeout", "30"):
            cluster.retired.add(gone), cluster.kill(gone), self.load.insist("drain", gone, "--stopped")

    # ---- Sites ----

    def nodes_of(self, site: int) -> list[str]:
        return [name for name in self.cluster.brokers + self.cluster.etcd if self.cluster.of[name]["site"] == site]

    def are_logs_at_home(self) -> bool:
        cluster = self.cluster
        if not cluster.status():
            return False
        sites = {log: {cluster.of[name]["site"] for name in pair if name} for log, pair in cluster.holders().items()}
        return all(its == {int(log[7:]) % 3} if log.startswith("stream-") else len(its) == 1 for log, its in sites.items())

    def site_is_down(self) -> None:
        """With `copies=one-site`. The other sites' publishers carry on, and their sessions get those events, even if they resume meanwhile."""
        site, self.load.spares_sequenced = self.rng.randrange(3), True
        sleep(4)
        if wait(self.are_logs_at_home, 60, 0.5):
            living = [tape for tape in tapes(self.load) if tape.site != site]
            feeds = {actor.feed for actor in self.load.sequenced if actor.role == "sender" and actor.site != site}
            with self.cluster.logs_out_of_reach():
                self.power_off(*self.nodes_of(site))
                began = self.record.time()
                self.moment(), self.rng.choice(living).process.kill(), self.bounce_clients(), sleep(3)
                self.flows("site_down", f"site {site} is down", among=lambda actor: actor.role == "sender" and actor.site != site)
                owed_until, newest = self.record.time(), {feed.name: feed.newest for feed in feeds}
                wait(lambda: all(tape.highest[name] >= tick for tape in living for name, tick in newest.items()), PATIENCE, 0.1)
                self.record.note("site_down", began=began, owed_until=owed_until, feeds=list(newest), tapes=[tape.name for tape in living])
        else:
            self.record.note("stuck", what=f"logs have not gone back to their sites in 60 s: {self.cluster.holders()}")
        self.load.spares_sequenced = False

    def site_is_given_up(self) -> None:
        """It is gone for good, so this comes last. With `copies=one-site` sessions may be told of a gap, and otherwise nothing is lost."""
        cluster, site, self.load.spares_sequenced = self.cluster, self.rng.randrange(3), True
        brokers, nodes = cluster.site(site), self.nodes_of(site)
        self.send_sessions_away(), sleep(6)
        if cluster.settings.get("copies") != "two-sites":
            self.record.note("allow", code="data_lost", nodes=brokers)

        def give_up() -> bool:
            done = cluster.order("recover", "--site", str(site), limit=45 + 40, retires=brokers)
            if advice := re.search(r"weir (rebuild-etcd(?: --without [\w,]+)+)", done.stderr):
                cluster.order(*advice[1].split(), retires=brokers)
            return done.returncode == 0
        with cluster.logs_out_of_reach():
            self.power_off(*nodes), cluster.retired.update(brokers), self.bounce_clients()
            self.beside(self.load.narrow_entitlement), sleep(self.rng.uniform(1, 5))
            if not wait(give_up, 60, 1):
                self.record.note("stuck", what=f"site {site} could not be given up in 60 s")
        for name in nodes:  # A new machine takes the place of its etcd member.
            cluster.change_disk(name, "empty") if name in cluster.etcd else self.beside(self.load.insist, "drain", name, "--stopped")
        self.call_sessions_back(), sleep(5)

    # ---- The last release ----

    def upgrade(self, weir: str) -> None:
        """The release fails over, and keeps events for absent sessions. Then all its brokers stop or crash, and that program starts."""
        cluster = self.cluster
        sleep(8), cluster.kill(name := self.anyone()), sleep(2), cluster.start(name), self.send_sessions_away(), sleep(8)
        assert wait(cluster.status, 75, 0.3), "the release did not recover"
        cluster.kill(*cluster.brokers, number=self.rng.choice([signal.SIGKILL, signal.SIGTERM])), cluster.kill(*cluster.etcd, number=signal.SIGTERM)
        self.record.note("upgrade")
        cluster.use_program(weir), cluster.start(*cluster.of), self.call_sessions_back()
        self.moment(), self.come_back(self.anyone(), "same")
