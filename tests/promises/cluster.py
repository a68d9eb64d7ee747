"""A secure cluster in which every node is a child process, the faults that can be done to it, and the record."""
import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from real_cluster import Launcher, holders, network, poll, sh  # noqa: E402

now, sleep, wait = time.monotonic, time.sleep, poll
HERE = Path(__file__).resolve().parent


class Record:
    """One line for each thing that happens: [time, process, kind, data]. Process 0 is the check itself.

    A request is timed before it is written and a reply after it is read, so delays here can only make the judge more lenient.
    """

    def __init__(self, path):
        self.file, self.lock, self.began = open(path, "wb", buffering=1 << 20), threading.Lock(), now()

    def time(self):
        return round(now() - self.began, 6)

    def raw(self, process, kind, data):
        with self.lock:
            self.file.write(b'[%.6f,%d,"%s",%s]\n' % (now() - self.began, process, kind, data))

    def note(self, kind, process=0, /, **data):
        self.raw(process, kind.encode(), json.dumps(data).encode())

    def spawn(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception:
                self.note("script_failed", trace=traceback.format_exc())
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def flush(self):
        with self.lock:
            self.file.flush()


class OldMachine:
    """What is left of a broker that was replaced: its files, and perhaps a frozen process. It may refuse to run, but may not crash."""

    def __init__(self, cluster, name):
        self.cluster, self.name, self.process = cluster, f"{name}-at-{cluster.of[name]['host']}", cluster.process.pop(name)
        files = cluster.plan / "hosts" / cluster.of[name]["host"]
        copy = shutil.copytree(files, cluster.scratch / f"files-{self.name}")
        self.command = [word.replace(f"{files}/", f"{copy}/") for word in cluster.of[name]["command"]]
        (cluster.logs / f"{name}.log").rename(cluster.logs / f"{self.name}.log")
        self.process.new_name = self.name
        cluster.may_refuse.add(self.name)

    def come_back(self):
        self.cluster.warm(), self.cluster.fault("old_machine_returns", node=self.name, was_frozen=self.process.poll() is None)
        if self.process.poll() is None:
            return self.process.send_signal(signal.SIGCONT)
        with open(self.cluster.launcher.log(self.name), "a") as log:
            self.process = self.cluster.launcher.spawn(*self.command, stdout=log, stderr=log)
        self.cluster.record.spawn(self.cluster.watch, self.name, self.process)

    def switch_off(self):
        self.process.is_ours = True
        self.process.kill(), self.process.wait(), self.cluster.fault("old_machine_is_off", node=self.name)


class Cluster:
    def __init__(self, weir, folder, record, rng, shape, settings):
        self.is_released = shape.begins_released
        self.outages = []  # [from, until] for each time that the check itself kept both copies of some log away.
        self.weir, self.folder, self.record, self.rng, self.settings = weir, folder, record, rng, settings
        self.shape, self.sites, self.scratch = shape, list(shape.sites), folder / "scratch"
        self.moved, self.may_refuse, self.addresses = {}, set(), itertools.count()
        self.starting = threading.Lock()
        self.faults, self.logs, self.plan = self.scratch / "faults", folder / "logs", self.scratch / "plan"
        self.faults.mkdir(parents=True), self.logs.mkdir()
        self.preload = {"LD_PRELOAD": str(self.scratch / "shim.so"),
                        "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}
        sh("cc", "-O1", "-shared", "-fPIC", "-o", self.scratch / "shim.so", HERE / "shim.c", check=True)
        network.bring_up_loopback()
        self.launcher = Launcher(weir, self.plan, self.logs)
        self.of, self.process, self.paused, self.retired, self.in_memory = {}, self.launcher.children, set(), set(), set()
        self.snapshots, self.may_exit, self.heat, self.last_status = {}, set(), 0, {}
        self.make_plan()
        os.environ.update(self.launcher.operator())
        self.ca, self.operator = os.environ["WEIR_CA"], os.environ["WEIR_CREDENTIAL"]
        # etcd does not choose its source address, so without this no cut would part its members. Each runs in a group of its own.
        self.groups = {name: 7000 + n for n, name in enumerate(self.etcd)}
        rules = "".join(f"meta skgid {group} snat to {self.of[name]['host']}; " for name, group in self.groups.items())
        if os.getenv("IS_ROOT") != "1" or sh("nft", f"table ip sources {{ chain out {{ type nat hook postrouting priority 100; {rules}}}; }}").returncode:
            self.groups = {}
            print("*** CUTS WILL NOT PART ETCD'S MEMBERS: that takes root, and NAT in the kernel. ***")
        self.start(*self.of)
        self.launcher.init()

    def use_program(self, weir: str) -> None:
        """Nodes, clients and commands that start from now on are that program."""
        self.weir = self.launcher.weir = weir
        for node in self.of.values():
            node["command"][0] = weir
        self.is_released = False

    def make_plan(self, renew=None):
        """Site s has the addresses 127.s.0.* for its nodes and 127.s.1.* for its clients."""
        text = f"[shape]\nlanes = {self.shape.lanes}\n" if self.shape.lanes else ""
        for site, size in enumerate(self.sites):
            members = [f"127.{site + 1}.0.{200 + n}" for n in range(3) if n % len(self.sites) == site]
            hosts = [self.moved.get(f"{'abc'[site]}{n + 1}", f"127.{site + 1}.0.{n % (self.shape.hosts or size) + 1}") for n in range(size)]
            if self.shape.hosts:  # Then etcd shares the brokers' machines.
                members = hosts[:3 if self.shape.hosts >= 3 else 1]
            text += f'[[site]]\nname = "{"abc"[site]}"\nbrokers = {json.dumps(hosts)}\netcd = {json.dumps(members)}\n'
        (self.scratch / "inventory.toml").write_text(text)
        self.launcher.plan(self.scratch / "inventory.toml", "--data", self.scratch / "data",
                           *[f"--set={name}={value}" for name, value in self.settings.items()])
        self.etcd = list(self.launcher.etcd)
        for node in self.launcher.nodes.values():
            if node["name"] not in self.of or node["name"] == renew:
                if node["name"] in self.moved:  # The machine that it replaces still has the usual folder.
                    usual, node["data"] = node["data"], f"{node['data']}-at-{node['host']}"
                    node["command"] = [node["data"] if word == usual else word for word in node["command"]]
                os.makedirs(node["data"])
                if node["name"] not in self.etcd and (node["site"] or self.shape.is_in_memory):  # The rest have a real disk.
                    sh("mount", "-t", "tmpfs", "-o", "size=512m", "disk", node["data"], check=True)
                    self.in_memory.add(node["name"])
                self.of = self.of | {node["name"]: node}

    @property
    def brokers(self):
        return [name for name in self.of if name not in self.etcd and name not in self.retired]

    def site(self, number):
        return [name for name in self.brokers if self.of[name]["site"] == number]

    def on_host(self, host):
        return [name for name in self.brokers + self.etcd if self.of[name]["host"] == host]

    def is_up(self, name):
        return name in self.process and self.process[name].poll() is None

    def fault(self, what, **details):
        self.record.note("fault", what=what, **details)

    def warm(self):
        """Clients speed up for a moment, so that much is in flight when a fault comes."""
        if now() > self.heat - 0.2:
            self.heat = now() + 0.4
            sleep(0.06)

    # ---- Processes ----

    def start(self, *names):
        with self.starting:
            self.start_unless_up(names)

    def start_unless_up(self, names):
        for name in names:
            if not self.is_up(name):
                self.fault("start", node=name)
                shim = {} if name in self.etcd else self.preload | {"FAULTS": str(self.faults), "NODE": name, "DATA": self.of[name]["data"]}
                shim |= {"DISK_MS": str(self.rng.choice([4, 30, 90]))} if self.settings.get("flush_on_thread") == "true" else {}
                process = self.launcher.start(name, self.of[name]["command"], env=os.environ | shim, group=self.groups.get(name))
                self.record.spawn(self.watch, name, process)

    def watch(self, name, process):
        code = process.wait()
        name = getattr(process, "new_name", name)
        if not getattr(process, "is_ours", False) or code not in (0, -signal.SIGKILL, -signal.SIGTERM):
            self.record.note("node_exit", node=name, code=code, expected=name in self.may_exit or code >= 0 and name in self.may_refuse,
                             log=(self.logs / f"{name}.log").read_text(errors="replace")[-500:])

    def is_new(self, name):
        """Whether it is a broker whose own log shows no sign that it has enrolled."""
        return name not in self.etcd and not re.search(rb" (log_founded|snapshot_installed) ", (self.logs / f"{name}.log").read_bytes())

    def kill(self, *names, number=signal.SIGKILL):
        self.warm()
        names = [name for name in names if self.is_up(name)]
        for name in names:
            self.process[name].is_ours = True
            self.process[name].send_signal(number)
            if name in self.paused:
                self.process[name].send_signal(signal.SIGCONT)
        for name in names:
            if not wait(lambda: not self.is_up(name), 20, 0.002):
                self.record.note("stuck", what=f"{name} did not end within 20 s of signal {number}")
                self.process[name].kill(), self.process[name].wait()
            self.paused.discard(name)
            self.fault("kill" if number == signal.SIGKILL else "stop", node=name, is_new=self.is_new(name))

    def pause(self, *names):
        self.warm()
        for name in filter(self.is_up, names):
            self.process[name].send_signal(signal.SIGSTOP), self.paused.add(name), self.fault("pause", node=name, is_new=self.is_new(name))

    def resume(self, *names):
        self.warm()
        for name in self.paused & set(names):
            self.fault("resume", node=name), self.paused.discard(name), self.process[name].send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def starving(self, name: str, share: float, period: float) -> Iterator[None]:
        """Meanwhile its present process runs for only that share of each period. Do not pause it too."""
        process, is_over = self.process[name], threading.Event()

        def ration() -> None:
            while not is_over.wait(share * period):
                process.send_signal(signal.SIGSTOP), sleep((1 - share) * period), process.send_signal(signal.SIGCONT)
        self.warm(), self.fault("starve", node=name, share=share, period=period)
        thread = self.record.spawn(ration)
        try:
            yield
        finally:
            is_over.set(), thread.join()

    def replace(self, name):
        """Starts a broker that is dead or paused at a new address, with an empty folder. Returns its old machine."""
        old = OldMachine(self, name)
        self.moved[name] = f"127.{self.of[name]['site'] + 1}.0.{100 + next(self.addresses) % 100}"
        self.paused.discard(name), self.snapshots.pop(name, None), self.make_plan(renew=name)
        self.start(name)
        return old

    # ---- The network ----

    def lengthen(self, milliseconds):
        """Every packet between two sites takes that long, which widens the races between events and changes."""
        sh("cc", "-O1", "-o", self.scratch / "delay", HERE / "delay.c", check=True)
        subprocess.Popen([self.scratch / "delay", str(milliseconds)], stdout=-1).stdout.readline()
        for a, b in itertools.permutations(range(1, 4), 2):
            if sh("env", "iptables", "-A", "INPUT", "-s", f"127.{a}.0.0/16", "-d", f"127.{b}.0.0/16", "-j", "NFQUEUE", "--queue-num", 0).returncode:
                return print("*** THE SITES ARE NOT FAR APART: iptables or its NFQUEUE is missing. ***")

    def rule(self, these, those, action, both_ways):
        self.warm()
        a, b = ([self.of[one]["host"] if one in self.of else one for one in side] for side in (these, those))
        if these and those:
            network.add_rules("faults", f"{network.between(a, b)} {action}", *[f"{network.between(b, a)} {action}"] * both_ways)

    def cut(self, these, those, way="both"):
        """`way` is what is lost: both, out (from these) or in. Names, addresses and networks are all allowed."""
        self.rule(*(those, these) if way == "in" else (these, those), "drop", way == "both")
        self.fault("cut", these=these, those=those, way=way)

    def cut_after(self, these, those, packets):
        """Connections can be made, but each breaks one way after that many packets."""
        self.rule(these, those, f"ct original packets > {packets} drop", False)
        self.fault("cut", these=these, those=those, after_packets=packets)

    def strand(self, name, packets):
        """Returns a new source address. Its connections to that broker break after that many packets, with a request unsent."""
        number = next(self.addresses)
        source = f"127.{self.of[name]['site'] + 1}.{2 + number // 250}.{number % 250 + 1}"
        sh("nft", f"""table ip faults {{
            chain strand {{ type filter hook input priority 0;
                            ip saddr {source} ip daddr {self.of[name]['host']} ct original packets > {packets} ct mark set 1 drop; }};
            chain replies {{ type filter hook input priority 0; ip daddr {source} ct mark 1 drop; }}; }}""", check=True)
        self.fault("strand", source=source, node=name, after_packets=packets)
        return source

    def release_stranded(self):
        """The way to the brokers heals first, since a heartbeat that reached a closed socket would discard its request."""
        sh("nft", "flush chain ip faults strand")
        self.fault("release")
        # The kernel sends again at ever longer intervals. It never hears that a request arrived, so this waits for one more of each.
        unsent = sh("ss", "-Htno", "state", "fin-wait-1", "src 127.1.2.0/23 or src 127.2.2.0/23 or src 127.3.2.0/23").stdout
        sleep(min(30, 2 + max(map(int, re.findall(r"timer:\(on,(\d+)(?:sec|\.)", unsent)), default=0)))
        self.mend(), sleep(2)

    def spoil(self, these, those, percent, action):
        self.rule(these, those, f"meta l4proto tcp numgen random mod 1000 < {int(percent * 10)} {action}", True)
        self.fault("spoil", these=these, those=those, percent=percent, action=action)

    def mend(self):
        if sh("nft", "delete table ip faults").returncode == 0:
            self.fault("mend")

    # ---- Disks ----

    def snapshot(self, name):
        """Keeps a copy of a node's folder as a crash would leave it."""
        target, is_running = self.scratch / f"old-{name}", self.is_up(name) and name not in self.paused
        shutil.rmtree(target, ignore_errors=True)
        is_running and self.process[name].send_signal(signal.SIGSTOP)
        sh("cp", "-a", "--sparse=always", self.of[name]["data"], target)
        is_running and self.process[name].send_signal(signal.SIGCONT)
        (target / "ballast").unlink(missing_ok=True)
        self.snapshots[name] = target

    def change_disk(self, name, how):
        """`how` is same, empty, old or damaged. The node must be down."""
        data = Path(self.of[name]["data"])
        how = "empty" if how == "old" and name not in self.snapshots else how
        if how in ("empty", "old"):
            for path in list(data.iterdir()):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        if how == "old":
            sh("cp", "-a", "--sparse=always", f"{self.snapshots[name]}/.", data, check=True)
        files = sorted(path for path in data.rglob("*") if path.suffix in (".segment", ".wal") or path.name == "label")
        for path in self.rng.sample(files, min(len(files), self.rng.randint(1, 3))) + files[-2:-1] if how == "damaged" else []:
            if not path.exists():
                continue
            with open(path, "r+b") as file:
                at = self.rng.randrange(max(1, len(file.read(16 << 20).rstrip(b"\0"))))
                harm = self.rng.choice(["flip", "flip", "zero", "truncate", "remove"])
                file.seek(at), file.write(os.urandom(3) if harm == "flip" else bytes(4096))
                harm == "truncate" and file.truncate(at)
            harm == "remove" and path.unlink()
            how += f" {path.name}:{harm}@{at}"
        if how != "same":
            self.fault("disk", node=name, how=how)

    def slow_disk(self, name, milliseconds, kinds=("writes",)):
        self.warm()
        for kind in kinds:
            with open(self.faults / f"{self.process[name].pid}.{kind}", "wb") as file:
                file.truncate(milliseconds)
        self.fault("slow_disk", node=name, milliseconds=milliseconds, kinds=kinds)

    def fail_io(self, name, kind):
        """Until the disks are healed, that broker's reads, listings or opens in its data folder fail."""
        (self.faults / f"{name}.failing-{kind}").touch()
        self.fault("io_errors", node=name, calls=kind)

    def places_of(self, name, mark):
        """Each (file, byte offset) at which that broker's journal has those bytes."""
        return [(path, found.start()) for path in Path(self.of[name]["data"]).glob("*.segment")
                for found in re.finditer(re.escape(mark.encode()), path.read_bytes())]

    def flip(self, name, mark):
        """Flips one bit wherever the journal has those bytes. The broker must be down."""
        for path, at in self.places_of(name, mark):
            with open(path, "r+b") as file:
                file.seek(at), file.write(bytes([ord(mark[0]) ^ 1]))
            self.fault("disk", node=name, how=f"damaged {path.name}:bit@{at}")

    def fill(self, name, leave):
        room = shutil.disk_usage(data := self.of[name]["data"]).free
        self.fault("fill", node=name, leave=leave)
        # Shrinking the file system takes no memory, unlike filling it.
        while sh("mount", "-o", f"remount,size={shutil.disk_usage(data).used + leave}", data).returncode and leave < room:
            leave += 65536

    def free_bytes(self):
        return {name: shutil.disk_usage(self.of[name]["data"]).free for name in self.brokers}

    def heal_disks(self):
        for path in self.faults.iterdir():
            path.unlink()
        for name in self.in_memory:
            if shutil.disk_usage(self.of[name]["data"]).total != 512 << 20:
                sh("mount", "-o", "remount,size=512m", self.of[name]["data"], check=True)
                self.fault("room", node=name)

    # ---- Commands ----

    def servers(self, first=None):
        names = self.rng.sample(self.brokers, len(self.brokers))
        names.sort(key=lambda name: name != first if first else not self.is_up(name) or name in self.paused)
        return ",".join(self.of[name]["client"] for name in names)

    @contextlib.contextmanager
    def logs_out_of_reach(self) -> Iterator[None]:
        self.outages.append(outage := [self.record.time(), float("inf")])
        yield
        outage[1] = self.record.time()
        self.record.note("logs_out_of_reach", began=outage[0])

    def time_counted(self, began: float, needs_every_log: bool) -> float:
        present = self.record.time()
        return present - began - needs_every_log * sum(max(0, min(until, present) - max(since, began)) for since, until in self.outages)

    def order(self, *words, limit=40, credential=None, host=None, first=None, **notes):
        """A command is killed at the limit, which is a breach. A deletion, or an entitlement that admits further events, must wait for
        its logs, so its clock stops while the check keeps one away."""
        began, output = self.record.time(), None
        needs_every_log = "widens" in notes or "admits_more" in notes or words[:2] in (("session", "delete"), ("publisher", "delete"))
        environment = os.environ | {"WEIR_CREDENTIAL": credential or self.operator} | (self.preload | {"SOURCE_HOST": host} if host else {})
        child = self.launcher.spawn(self.weir, *words, "--server", self.servers(first), stdout=-1, stderr=-1, env=environment)
        while output is None:
            if (left := limit - self.time_counted(began, needs_every_log)) <= 0:
                child.kill()
            with contextlib.suppress(subprocess.TimeoutExpired):
                output = child.communicate(timeout=max(left, 0.05))
        done = subprocess.CompletedProcess(child.args, child.returncode, *output)
        if words[0] != "status":
            self.record.note("order", words=words, began=began, code=done.returncode, said=done.stderr[-300:], **notes)
        return done

    def status(self, *options):
        began, done = self.record.time(), self.order("status", "--json", *options, limit=30)
        try:
            self.last_status = answer = json.loads(done.stdout)
        except ValueError:
            answer = {"problems": [done.stderr[-300:]]}
        self.record.note("status", began=began, code=done.returncode, problems=answer.get("problems", [str(answer)])[:6],
                         brokers=[broker["name"] for broker in answer.get("brokers", [])],
                         retired=[broker["name"] for broker in answer.get("brokers", []) if broker["retired"]])
        return done.returncode == 0

    def holders(self):
        """{log: (primary, backup)}, as last heard."""
        return holders(self.last_status)

    def witnesses(self):
        lines = [line for name in self.brokers if (self.logs / f"{name}.log").exists()
                 for line in re.findall(r".* witnesses_replaced they are now .*", (self.logs / f"{name}.log").read_text(errors="replace"))]
        first = sorted(self.brokers, key=lambda name: name[::-1])[:6 if len(self.sites) == 2 else 5]
        return [name for name in (max(lines).split("now ")[1].split(", ") if lines else first) if name in self.brokers]
