"""STOMP 1.2 on a bare TLS socket, for tests that must decide exactly when a client reads."""

import socket

from harness import PATIENCE


def frame(command, headers, body=""):
    lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
    return f"{command}\n{lines}\n{body}\0".encode()


class StompSocket:
    """Its headers must need no escapes, and its bodies have no zero bytes."""

    def __init__(self, test, address, passcode, headers=None):
        host, port = address.rsplit(":", 1)
        plain = socket.socket()
        plain.settimeout(PATIENCE)
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)  # So that the kernel hides little of a backlog.
        plain.connect((host, int(port)))
        self.socket, self.input = test.enterContext(test.tls().wrap_socket(plain, server_hostname=host)), bytearray()
        self.send("CONNECT", {"accept-version": "1.2", "passcode": passcode} | (headers or {}))
        self.greeting = self.next()

    def send(self, command, headers, body=""):
        self.socket.sendall(frame(command, headers, body))

    def next(self):
        """The next frame's headers, with its command under the empty name. That is "closed" at the end."""
        while (end := self.input.find(0)) < 0:
            try:
                more = self.socket.recv(1 << 16)
            except ConnectionError:
                more = b""
            if not more:
                return {"": "closed"}
            self.input += more
        command, *lines = self.input[:end].lstrip(b"\n").partition(b"\n\n")[0].decode().split("\n")
        del self.input[:end + 1]
        return {"": command} | dict(line.split(":", 1) for line in lines)

    def request(self, command, headers, body=""):
        """Returns the first frame that is not a MESSAGE, which is the receipt if all is well."""
        self.send(command, headers | {"receipt": "r"}, body)
        while (reply := self.next())[""] == "MESSAGE":
            pass
        return reply
