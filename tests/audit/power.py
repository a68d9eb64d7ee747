"""Power cuts. Each broker and etcd member has an ext4 file system of its own on a loop device. A cut shuts that file
system down without writing its cache or its journal, so whatever had not been flushed is gone when it is mounted again."""

import fcntl
import os
import signal
import struct
import subprocess

from clients import Subscriber
from half_failures import NewClients, restart_with, take_status_at_its_word
from record import wait_until
from scenarios import all_but, any_stream, linger

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_JOURNAL = 0x8004587D, 2
FLUSH_MS = 80  # Long enough that a cut finds writes under way, and well short of what makes logs move.


def is_possible():
    return os.geteuid() == 0 and os.access("/dev/loop-control", os.W_OK)


def device_of(cluster, name):
    return cluster.folder / "devices" / name


def mount(cluster, name):
    subprocess.run(["mount", "-o", "loop,commit=600", device_of(cluster, name), cluster.disk(name)], check=True)


def prepare_disks(cluster):
    """The devices are in memory, so that a flush does not wait for the other series' writes."""
    (devices := cluster.folder / "devices").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", devices], check=True)
    cluster.mounts.append(devices)
    for name in cluster.nodes:
        cluster.disk(name).mkdir(parents=True)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", device_of(cluster, name), "1G"], check=True, capture_output=True)
        mount(cluster, name)
        cluster.mounts.append(cluster.disk(name))
        (cluster.disk(name) / "lost+found").rmdir()


def slow_down(cluster, rng, names):
    """Then the cut finds entries that brokers hold and have not flushed."""
    for name in names:
        if name not in cluster.etcd:
            cluster.delay(name, "writes", rng.randint(FLUSH_MS // 4, FLUSH_MS))
    linger(rng, 0.5, 1.5)


def cut_power(cluster, *names):
    """A file that is written and not flushed just before the cut shows whether it was a true one."""
    marker = lambda name: cluster.disk(name) / "unflushed"
    cluster.check_alive()
    cluster.send(signal.SIGSTOP, *names)
    for name in names:
        cluster.await_stop(name)
        marker(name).write_text("kept")
        folder = os.open(cluster.disk(name), os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING_THE_JOURNAL))
        os.close(folder)
    cluster.kill(*names)
    cluster.end_delays()
    for name in names:
        wait_until(lambda: not subprocess.run(["umount", cluster.disk(name)], capture_output=True).returncode,
                   f"the disk of {name} to be let go")
        mount(cluster, name)
        cluster.record.note("power_cut", node=name, kept_unflushed=marker(name).exists() and bool(marker(name).read_text()))
        marker(name).unlink(missing_ok=True)


def start_in_any_order(cluster, rng, names):
    for name in rng.sample(names, len(names)):
        cluster.start(name)
        linger(rng, 0, 0.3)


def power_cut(cluster, workload, rng, path, extent, is_repeated):
    """Some subscribers are away, so that what they are owed is only on the disks, and some clients die in the cut.
    The power may fail again while the nodes are recovering."""
    choose_write_path(cluster, workload, path)
    _, primary, backup = any_stream(cluster, rng)
    site = cluster.site_of(primary)
    victims = {"holders": [primary, backup], "site": [*cluster.brokers(site), cluster.etcd[site]],
               "etcd": [*cluster.etcd, primary], "everything": all_but(cluster)}[extent]
    absent = rng.sample(workload.live(Subscriber), 2)
    for client in absent:
        client.stop()
    slow_down(cluster, rng, victims)
    new_clients = NewClients(cluster, workload, rng)
    doomed = rng.sample(workload.live(), 4)
    cut_power(cluster, *victims)
    for client in doomed:
        client.stop()
    start_in_any_order(cluster, rng, victims)
    for client in doomed:
        workload.again(client)
    if is_repeated:
        linger(rng, 0, 2)
        cut_power(cluster, *victims)
        start_in_any_order(cluster, rng, victims)
    for client in absent:
        workload.again(client)
    new_clients.come_back()
    new_clients.leave()


def power_cut_once_a_copy_is_made(cluster, workload, rng, path):
    """A holder is lost with its disk. The power fails as soon as status says that every log has two copies again, and
    then the log's other old holder has lost its disk too. Only the new copy is left."""
    choose_write_path(cluster, workload, path)
    _, *pair = any_stream(cluster, rng)
    first, second = rng.sample(pair, 2)
    absent = rng.choice(workload.live(Subscriber))
    absent.stop()
    linger(rng, 1, 2)
    cluster.kill(first)
    cluster.replace_disk(first)
    slow_down(cluster, rng, survivors := [name for name in cluster.brokers() if name != first])
    cluster.await_two_copies()
    workload.record.note("disk_lost_in_a_double_crash")
    cut_power(cluster, *survivors)
    cluster.replace_disk(second)
    start_in_any_order(cluster, rng, cluster.brokers())
    workload.again(absent)


def power_cut_damages_a_disk(cluster, workload, rng, path):
    """A stream's primary comes back with ruined sectors in every segment. Once status exits 0, its partner is lost."""
    choose_write_path(cluster, workload, path)
    _, primary, backup = any_stream(cluster, rng)
    absent = rng.choice(workload.live(Subscriber))
    absent.stop()
    slow_down(cluster, rng, [primary])
    linger(rng, 1, 2)
    cut_power(cluster, primary)
    for path in sorted(cluster.disk(primary).glob("*.segment")):
        sectors = len(path.read_bytes().rstrip(b"\0")) // 512
        with open(path, "r+b") as segment:
            segment.seek(512 * rng.randint(0, sectors))
            segment.write(rng.randbytes(512))
        workload.record.note("segment_damaged", node=primary)
    cluster.start(primary)
    take_status_at_its_word(cluster, workload, rng, [backup])
    workload.again(absent)


def choose_write_path(cluster, workload, path):
    """Writes that go through a thread are delayed before they reach the device. Asynchronous ones reach it at once, and
    the broker only hears of that late."""
    option = f"flush_on_thread={'true' if path == 'thread' else 'false'}"
    if cluster.options != [f"--set={option}"]:
        restart_with(cluster, option)
        workload.await_progress()


def series(rng, is_long):
    steps = []
    for path in ("thread", "asynchronous"):
        steps += [(power_cut, path, extent, rng.random() < 0.5) for extent in ("holders", "site", "etcd", "everything")]
        steps += [(power_cut, path, "everything", True), (power_cut_once_a_copy_is_made, path), (power_cut_damages_a_disk, path)]
    return steps * (3 if is_long else 1)
