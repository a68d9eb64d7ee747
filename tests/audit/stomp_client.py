"""A durable STOMP subscriber that acknowledges what it has recorded, and finds another broker when its own goes."""

import random
import socket
import ssl
import threading
import time

from clients import processes


def frame(command, headers):
    return (command + "\n" + "".join(f"{name}:{value}\n" for name, value in headers.items()) + "\n\0").encode()


def frames(wire):
    """The audit's bodies are text, so a zero byte always ends a frame."""
    unread = b""
    while chunk := wire.recv(65536):
        *whole, unread = (unread + chunk).split(b"\0")
        for text in whole:
            head, _, body = text.decode().lstrip("\r\n").partition("\n\n")
            command, *lines = head.split("\n")
            yield command, dict(line.split(":", 1) for line in lines), body


class StompSubscriber:
    def __init__(self, cluster, name, seed, selector):
        self.cluster, self.record, self.name, self.selector = cluster, cluster.record, name, selector
        self.rng, self.events, self.is_subscribed, self.is_stopping = random.Random(seed), 0, False, False
        self.actor = None
        threading.Thread(target=self._run, daemon=True).start()

    def stop(self):
        if self.actor and not self.is_stopping:
            self.record.write(self.actor, "ended", {})
        self.is_stopping = True

    def _run(self):
        while not self.is_stopping:
            try:
                host, port = self.cluster.nodes[self.rng.choice(self.cluster.brokers())]["stomp"].split(":")
                wire = socket.create_connection((host, int(port)), timeout=3)
                if self.name.credential:
                    wire = ssl.create_default_context(cafile=self.cluster.ca).wrap_socket(wire, server_hostname=host)
                with wire:
                    self._converse(wire)
            except OSError:
                pass
            time.sleep(0.2)

    def _converse(self, wire):
        actor = f"{self.name.tenant}/{self.name.name}#{next(processes)}"
        self.record.write(actor, "began", self.name.describe("stomp"))
        self.actor = actor
        wire.sendall(frame("CONNECT", {"accept-version": "1.2", "host": "weir", "client-id": self.name.name,
                                       "passcode": self.name.credential or "", "heart-beat": "0,500"}))
        for command, headers, body in frames(wire):
            self.record.write(actor, "got", {"command": command, "headers": headers, "body": body})
            if command == "CONNECTED":
                subscribe = {"id": "0", "destination": "/topic/>", "selector": self.selector, "receipt": "subscribed",
                             "ack": "client-individual", "activemq.subscriptionName": "audit"}
                self.record.write(actor, "sent", {"command": "SUBSCRIBE", "headers": subscribe})
                wire.sendall(frame("SUBSCRIBE", subscribe))
            elif command == "MESSAGE":
                self.events += 1
                wire.sendall(frame("ACK", {"id": headers["ack"]}))
            self.is_subscribed |= command == "RECEIPT"
            if self.is_stopping:
                return
