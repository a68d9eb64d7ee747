"""Breaks and delays traffic between loopback addresses. A test that uses this runs in a network namespace of its own."""

import collections
import select
import socket
import struct
import sys
import threading
import time
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from real_cluster import network  # noqa: E402


def main():
    """As unittest.main(), but in a new network namespace, so that no rule can touch anything but the test's cluster."""
    network.isolate()
    unittest.main()


class BrokenLink:
    """While it is entered, nothing passes between two hosts. `action` is what nftables does with a packet."""

    DROP, REFUSE = "drop", "meta l4proto tcp reject with tcp reset"

    def __init__(self, one, other, action=DROP, both_ways=True, also=()):
        """`also` lists pairs of a host and a HOST:PORT that it cannot call."""
        directions = [(one, other), (other, one)] if both_ways else [(one, other)]
        # The resets that a refusal causes must get through.
        self.rules = ["tcp flags & rst == rst accept"] if action == self.REFUSE else []
        self.rules += [f"ip saddr {source} ip daddr {target} {action}" for source, target in directions]
        for source, address in also:
            host, port = address.split(":")
            self.rules.append(f"ip saddr {source} ip daddr {host} tcp dport {port} {action}")

    def __enter__(self):
        network.add_rules("broken_link", *self.rules)

    def __exit__(self, *_):
        network.delete_rules("broken_link")


class LongPath:
    """While it is entered, every packet into or out of a subnet is late by half the round trip.

    Not every kernel has netem. So iptables hands the packets to a netfilter queue, and a thread lets each go on when it
    is due. The numbers below are those of <linux/netfilter/nfnetlink_queue.h>.
    """

    NETLINK_NETFILTER, SUBSYSTEM_QUEUE, REQUEST = 12, 3, 1
    MESSAGE_PACKET, MESSAGE_CONFIG, MESSAGE_VERDICT_BATCH = 0, 2, 3
    CONFIG_COMMAND, CONFIG_PARAMETERS, CONFIG_QUEUE_LENGTH = 1, 2, 3
    COMMAND_BIND, COPY_METADATA, ATTRIBUTE_VERDICT, ACCEPT = 1, 1, 2, 1
    PACKET_ID_OFFSET = 24  # After the headers of the message, of netfilter, and of the first attribute.

    def __init__(self, subnet, round_trip_ms):
        self.delay = round_trip_ms / 2000
        self.matches = [["-s", subnet, "!", "-d", subnet], ["!", "-s", subnet, "-d", subnet]]

    def __enter__(self):
        self.queue = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, self.NETLINK_NETFILTER)
        self.queue.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        self._send(self.MESSAGE_CONFIG, self.CONFIG_COMMAND, struct.pack("!BxH", self.COMMAND_BIND, socket.AF_INET))
        self._send(self.MESSAGE_CONFIG, self.CONFIG_PARAMETERS, struct.pack("!IB3x", 0, self.COPY_METADATA))
        self._send(self.MESSAGE_CONFIG, self.CONFIG_QUEUE_LENGTH, struct.pack("!I", 1 << 16))
        self.is_over = threading.Event()
        self.thread = threading.Thread(target=self._hold_packets)
        self._change_rules("-A")
        self.thread.start()

    def __exit__(self, *_):
        self._change_rules("-D")
        self.is_over.set()
        self.thread.join()
        self.queue.close()

    def _change_rules(self, operation):
        for match in self.matches:
            network.configure("iptables", operation, "INPUT", *match, "-j", "NFQUEUE", "--queue-num", "0")

    def _send(self, message, attribute, value):
        body = struct.pack("!BBH", socket.AF_UNSPEC, 0, 0) + struct.pack("=HH", 4 + len(value), attribute) + value
        header = struct.pack("=IHHII", 16 + len(body), self.SUBSYSTEM_QUEUE << 8 | message, self.REQUEST, 0, 0)
        self.queue.send(header + body)

    def _hold_packets(self):
        held = collections.deque()  # Of (when it is due, its id), oldest first.
        while held or not self.is_over.is_set():
            if select.select([self.queue], [], [], max(0, held[0][0] - time.monotonic()) if held else 0.05)[0]:
                try:
                    message = self.queue.recv(4096)
                except OSError:  # The socket overflowed, and the kernel dropped packets. TCP will send them again.
                    continue
                if struct.unpack_from("=H", message, 4)[0] == self.SUBSYSTEM_QUEUE << 8 | self.MESSAGE_PACKET:
                    held.append((time.monotonic() + self.delay, struct.unpack_from("!I", message, self.PACKET_ID_OFFSET)[0]))
            last_due = None
            while held and held[0][0] <= time.monotonic():
                last_due = held.popleft()[1]
            if last_due is not None:
                self._send(self.MESSAGE_VERDICT_BATCH, self.ATTRIBUTE_VERDICT, struct.pack("!II", self.ACCEPT, last_due))
