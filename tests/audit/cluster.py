"""A cluster of real processes, made by `weir plan`, and the things that can be done to it."""

import hashlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from record import PATIENCE, Stuck, wait_until

sys.path.append(str(Path(__file__).resolve().parents[1]))
from real_cluster import CRASH_SIGNS, Launcher, network, primaries  # noqa: E402

# Small, so that a short run fills buffers, reads its replays from disk, and trims.
SETTINGS = {"client_backlog_bytes": "256KiB", "hold_bytes": "64KiB", "cache_bytes": "64KiB", "segment_bytes": "1MiB"}


def prepare_network(has_small_buffers):
    network.bring_up_loopback("mtu", "9000")
    for buffer in ("tcp_rmem", "tcp_wmem") if has_small_buffers else ():
        Path("/proc/sys/net/ipv4", buffer).write_text("4096 65536 131072")


class Cluster:
    def __init__(self, weir, folder, record, secure, settings, machines=None):
        self.program, self.folder, self.record, self.secure = weir, folder, record, secure
        self.sites = {site: [f"127.{number}.0.{host}" for host in (1, 2, 3)] for number, site in enumerate("abc", 1)}
        self.launcher = Launcher(weir, folder / "plan", folder / "logs")
        self.running, self.retired, self.options = self.launcher.children, set(), []
        self.settings = [f"--set={setting}" for setting in settings]
        self.machines, self.environment, self.mounts = machines or {}, {}, []
        self.failing_disks, self.revocations, self.helpers, self.long_path = set(), [], [], None
        self.plan_folder, self.ca = self.launcher.folder, self.launcher.ca
        self.launcher.logs.mkdir()
        self.plan()
        if secure:
            os.environ.update(WEIR_CA=str(self.ca), WEIR_CREDENTIAL=f"@{self.plan_folder}/private/operator.credential")

    def plan(self):
        lines = [f'data = "{self.folder}/data"']
        for number, (site, hosts) in enumerate(self.sites.items(), 1):
            lines += ["[[site]]", f'name = "{site}"', f"brokers = {json.dumps(hosts)}",
                      f'etcd = ["127.{number}.0.200"]']
        for machine, addresses in self.machines.items():
            lines += ["[[machine]]", f'name = "{machine}"', f"addresses = {json.dumps(addresses)}"]
        lines += ["[settings]", *(f'{name} = "{value}"' for name, value in SETTINGS.items())]
        (self.folder / "sites.toml").write_text("\n".join(lines))
        self.launcher.plan(self.folder / "sites.toml", *([] if self.secure else ["--insecure"]))
        self.nodes, self.etcd = self.launcher.nodes, list(self.launcher.etcd)

    def brokers(self, site=None):
        return [name for name, node in self.nodes.items()
                if name not in self.etcd and name not in self.retired and site in (None, node["site"])]

    def site_of(self, name):
        return self.nodes[name]["site"]

    def machine_of(self, name):
        host = self.nodes[name]["host"] if name in self.nodes else None
        return next((machine for machine, addresses in self.machines.items() if host in addresses), host)

    def servers(self, first=None):
        names = sorted(self.brokers(), key=lambda name: (name != first, name not in self.running))
        return ",".join(self.nodes[name]["client"] for name in names)

    # ---- Processes and disks ----

    def start(self, *names):
        for name in names:
            self.record.note("start", node=name)
            command = self.nodes[name]["command"] + ([] if name in self.etcd else [*self.settings, *self.options])
            self.launcher.start(name, command, env=os.environ | ({} if name in self.etcd else self.environment), start_new_session=True)

    def found(self):
        self.start(*self.nodes)
        self.launcher.init("--timeout", PATIENCE)

    def send(self, how, *names):
        self.record.note("signal", signal=how.name, nodes=names)
        for name in names:
            self.running[name].send_signal(how)

    def kill(self, *names, how=signal.SIGKILL):
        self.check_alive()
        self.send(how, *names)
        for name in names:
            self.running.pop(name).wait(PATIENCE)

    def jobs(self, name: str, kind: str) -> int:
        report = next(broker["report"] for broker in self.status()["brokers"] if broker["name"] == name) or {}
        return sum(work["jobs"] for work in report.get("work", []) if work["kind"] == kind)

    def check_alive(self):
        for name, process in self.running.items():
            if process.poll() is not None:
                raise Stuck(f"{name} ended by itself, with status {process.returncode}")

    def close(self):
        for process in self.helpers:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        self.launcher.stop(signal.SIGKILL)
        for mount in self.mounts:
            subprocess.run(["umount", "--lazy", mount], check=True)

    def disk(self, name):
        return self.folder / "data" / name

    def await_stop(self, name):
        def is_stopped():
            try:
                return all(") T " in task.read_text() for task in Path(f"/proc/{self.running[name].pid}/task").glob("*/stat"))
            except OSError:  # A thread has just ended.
                return False

        wait_until(is_stopped, f"{name} to stop")

    def copy_disk(self, name):
        self.send(signal.SIGSTOP, name)
        self.await_stop(name)
        shutil.rmtree(self.folder / "old-disks" / name, ignore_errors=True)
        shutil.copytree(self.disk(name), self.folder / "old-disks" / name)
        self.send(signal.SIGCONT, name)

    def replace_disk(self, name, old=False):
        self.record.note("disk", node=name, old=old)
        for path in self.disk(name).iterdir():  # The folder itself may be a mount point.
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
        if old:
            shutil.copytree(self.folder / "old-disks" / name, self.disk(name), dirs_exist_ok=True)

    def prepare_slow_disks(self):
        library = self.folder / "slow_disk.so"
        source = Path(__file__).resolve().parents[1] / "end_to_end" / "slow_disk.c"
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
        self.environment = {"LD_PRELOAD": str(library), "SLOW_DISK_FOLDER": str(self.folder)}

    def slow_disk(self, name, delay_ms):
        """Each write takes that long, as tests/end_to_end/slow_disk.c explains. So does each read."""
        self.record.note("disk_slowed", node=name, delay_ms=delay_ms)
        self.failing_disks.add(name)
        for kind in ("writes", "reads"):
            self.delay(name, kind, delay_ms)

    def delay(self, name, kind, delay_ms):
        with open(self.folder / f"{self.running[name].pid}.{kind}", "w") as file:
            file.truncate(delay_ms)

    def mend_disk(self, name):
        """Only one disk fails at a time."""
        self.record.note("disk_mended", node=name)
        self.failing_disks.discard(name)
        self.end_delays()

    def end_delays(self):
        for file in [*self.folder.glob("*.writes"), *self.folder.glob("*.reads")]:
            file.unlink()

    def mount_small_disks(self, size):
        for name in self.brokers():
            self.disk(name).mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", self.disk(name)], check=True)
            self.mounts.append(self.disk(name))

    def share_used(self, name):
        usage = shutil.disk_usage(self.disk(name))
        return usage.used / usage.total

    def fullest_broker(self):
        return max(self.brokers(), key=self.share_used)

    def fullest_disk(self):
        return self.share_used(self.fullest_broker())

    def live_an_earlier_life(self):
        """Leaves the folders of another cluster, whose brokers had the same names."""
        self.found()
        self.await_health()
        self.kill(*self.nodes)
        (self.folder / "data").rename(self.folder / "earlier-life")

    def start_on(self, name, folder):
        """For as long as it runs, which must not be long, the broker has that folder for its own."""
        self.record.note("foreign_disk", node=name, folder=str(folder))
        own = self.disk(name).rename(self.folder / "own-disk")
        folder.rename(self.disk(name))
        self.start(name)
        process = self.running[name]
        wait_until(lambda: process.poll() is not None, f"{name} to refuse {folder}")
        del self.running[name]
        self.disk(name).rename(folder)
        own.rename(self.disk(name))
        return process.returncode

    def start_helper(self, script, *arguments, **environment):
        """A program of the audit's that would take too much of this process's time. It runs until its input is closed."""
        self.helpers.append(subprocess.Popen([sys.executable, "-B", Path(__file__).with_name(script), *map(str, arguments)],
                                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                                             env=os.environ | environment, start_new_session=True))
        return self.helpers[-1]

    def stop_helper(self, process):
        process.stdin.close()
        process.stdout.read()
        os.killpg(process.pid, signal.SIGKILL)  # Its children. It has not been waited for, so its group is still its own.
        process.wait()
        self.helpers.remove(process)

    # ---- The network ----

    def cut(self, these, those, one_way=False):
        self.record.note("cut", these=these, those=those, one_way=one_way)
        hosts = lambda side: [self.nodes[name]["host"] for name in side]
        rules = []
        for source, target in [(these, those), (those, these)][:1 if one_way else 2]:
            # etcd may have nothing to send to a broker whose requests are dropped. Every other rule must drop something.
            may_be_silent = not one_way and set(source) <= set(self.etcd) and not set(target) & set(self.etcd)
            rules.append(f"{network.between(hosts(source), hosts(target))} {'' if may_be_silent else 'counter'} drop")
        network.add_rules("audit", *rules)

    def heal(self):
        if "counter packets 0 " in network.configure("nft", "list table ip audit"):
            raise Stuck("a cut dropped no packet")
        network.delete_rules("audit")
        self.record.note("healed")

    # ---- The operator's view ----

    def run(self, *arguments, via=None):
        return subprocess.run([self.program, *arguments, "--server", self.servers(via)], capture_output=True, text=True,
                              timeout=2 * PATIENCE)

    def order(self, *arguments):
        """Runs a command that must succeed, and returns what it printed."""
        self.record.note("command", arguments=arguments)
        result = self.run(*arguments)
        if result.returncode:
            raise Stuck(f"weir {' '.join(arguments)} failed: {result.stdout} {result.stderr}")
        return result.stdout.strip()

    def status(self, *options):
        self.check_alive()
        result = self.run("status", "--json", *options)
        (self.folder / "status.json").write_text(result.stdout)
        return json.loads(result.stdout) | {"exit": result.returncode}

    def await_status(self, condition, what, *options):
        return wait_until(lambda: condition(status := self.status(*options)) and status, what)

    def await_health(self):
        return self.await_status(lambda status: status["exit"] == 0, "weir status to exit 0")

    def await_calm(self):
        """Waits until no role has moved for longer than the setting `failback_delay`."""
        places = None
        while places != (places := holders(status := self.await_health())):
            time.sleep(3.5)
        return status

    def await_two_copies(self):
        """Waits for the best state that is possible while a dead broker is still a member."""
        return self.await_status(lambda status: 0 < status["logs"] == status["logs_in_sync"], "two copies of every log")

    def etcd_contents(self, member, revision=0):
        """A digest of the keys that this member would give a broker, asked of etcd itself. Revision 0 is the latest."""
        context = ssl.create_default_context(cafile=self.ca)
        key = next(self.plan_folder.glob(f"hosts/*/tls/{member}.key"))
        context.load_cert_chain(key.with_suffix(".pem"), key)
        address = f"https://{self.nodes[member]['client']}/v3/kv/range"
        question = json.dumps({"key": "AA==", "range_end": "AA==", "revision": revision}).encode()
        try:
            with urllib.request.urlopen(address, question, 10, context=context) as reply:
                answer = json.load(reply)
        except OSError as failure:
            return f"{member}: {failure}"
        return f"{revision or answer['header']['revision']}:{hashlib.sha1(json.dumps(answer.get('kvs')).encode()).hexdigest()[:8]}"

    def compare_etcd_members(self):
        """Writes may come between the reads. So if members differ, all must agree on the highest revision that any has given."""
        def read():
            latest = [self.etcd_contents(member) for member in self.etcd]
            revisions = [contents.partition(":")[0] for contents in latest]
            if len(set(latest)) == 1 or not all(map(str.isdigit, revisions)):
                return latest
            return [self.etcd_contents(member, max(map(int, revisions))) for member in self.etcd]

        deadline = time.monotonic() + 10
        while len(set(contents := read())) > 1 and time.monotonic() < deadline:
            time.sleep(0.2)
        self.record.note("etcd_members_compared", contents=contents)

    def crashes(self):
        return [f"a log says {sign}" for sign in CRASH_SIGNS if self.logged(sign)]

    def logged(self, *words):
        """How many lines of the brokers' logs have all those words."""
        lines = "\n".join(log.read_text(errors="replace") for log in (self.folder / "logs").glob("*.log")).splitlines()
        for word in words:  # It is polled, and so must leave the clients' readers most of this process's time.
            lines = [line for line in lines if word in line]
        return len(lines)


def holders(status):
    """Each log's primary and backup, in the order in which status lists the brokers."""
    return {log: (primary, backup) for _, log, primary, backup in primaries(status)}
