"""Just enough of docs/internals/wire.md to speak to a broker without a client library."""

import functools
import socket
import ssl
import struct

HELLO, OPEN, PUBLISH, CHANGE, CONFIRM, CLOSE, ASK = range(1, 8)
WELCOME, OPENED, REDIRECT, ENDED, REPLY = 32, 33, 34, 39, 40
PUBLISHER, SUBSCRIBER, NO_LOG = 0, 1, 2**32 - 1


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def frame(kind, *fields):
    body = b"".join(varint(field) if isinstance(field, int) else varint(len(field)) + field for field in fields)
    return struct.pack("<IB", len(body) + 1, kind) + body


def opening(channel, role, name, instance, erase=False, log=NO_LOG, claim=1):
    return frame(OPEN, channel, role, name.encode(), instance, 0, log, 0, b"", int(erase), claim)


def take_varint(body):
    """Returns the first number, and the rest."""
    length = next(at for at, byte in enumerate(body) if byte < 128) + 1
    return sum((byte & 127) << 7 * at for at, byte in enumerate(body[:length])), body[length:]


def redirection(body):
    """The channel, log and claim of a Redirect. The claim is zero if it gives none."""
    channel, body = take_varint(body)
    log, body = take_varint(body)
    length, body = take_varint(body)
    return channel, log, take_varint(body[length:] + b"\0")[0]


@functools.cache
def context_for(ca):
    return ssl.create_default_context(cafile=ca)


def dial(address, ca, timeout):
    host, port = address.split(":")
    plain = socket.create_connection((host, int(port)), timeout=timeout)
    return context_for(ca).wrap_socket(plain, server_hostname=host) if ca else plain


class Connection:
    """It has sent its Hello. Every failure is an OSError, including the end of the connection."""

    def __init__(self, address, ca, credential, timeout):
        self.socket = dial(address, ca, timeout)
        self.input = self.socket.makefile("rb")
        self.send(frame(HELLO, b"weir", 2, credential.encode()))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.input.close()
        self.socket.close()

    def send(self, *frames):
        self.socket.sendall(b"".join(frames))

    def receive(self):
        """The next frame's type and body."""
        header = self.input.read(5)
        if len(header) < 5:
            raise ConnectionResetError("the broker closed the connection")
        length, kind = struct.unpack("<IB", header)
        return kind, self.input.read(length - 1)

    def next(self, *kinds):
        while (received := self.receive())[0] not in kinds:
            pass
        return received

    def open_all(self, asked):
        """Sends an Open with each channel's arguments, and yields at each final answer.

        One that is given a claim is sent once more, on a channel beyond all of those.
        """
        spare = max(asked)
        self.send(*(opening(channel, *arguments) for channel, arguments in asked.items()))
        unanswered = len(asked)
        while unanswered:
            kind, body = self.next(OPENED, REDIRECT, ENDED)
            channel, log, claim = redirection(body) if kind == REDIRECT else (0, 0, 0)
            if claim and channel in asked:
                spare += 1
                self.send(opening(spare, *asked[channel], log=log, claim=claim))
            else:
                unanswered -= 1
                yield
