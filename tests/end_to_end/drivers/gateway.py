"""Those steps of client_rules.py that STOMP 1.2 can take. NAME is stomp:MODE:s, and MODE is both the client-id and the `ack` header."""

import os
import re
import socket
import sys
from urllib.parse import unquote_to_bytes

from event_lines import event_of, line_of, text_of

ESCAPES = {b"\\": rb"\\", b"\n": rb"\n", b"\r": rb"\r", b":": rb"\c"}
MEANINGS = {escape: letter for letter, escape in ESCAPES.items()}
OF_THE_FRAME = b"content-length", b"subscription", b"message-id", b"ack", b"weir-attributes"

step, mode, number = sys.argv[1], sys.argv[2].split(":")[1].encode(), int(sys.argv[3])
host, port = os.environ["WEIR_SERVER"].rsplit(":", 1)
connection = socket.create_connection((host, int(port) + 1))
incoming = connection.makefile("rb")


def send(command, headers, body=b""):
    lines = [b":".join(re.sub(rb"[\\\n\r:]", lambda found: ESCAPES[found[0]], text_of(part)) for part in header) for header in headers.items()]
    connection.sendall(b"\n".join([command, *lines, b"", body]) + b"\0")


def receive(wanted):
    """The headers and the body of the next frame with that command."""
    while True:
        while (command := incoming.readline()) == b"\n":
            pass
        assert command, "the gateway hung up"
        headers = dict([re.sub(rb"\\.", lambda found: MEANINGS[found[0]], part) for part in line[:-1].split(b":")]
                       for line in iter(incoming.readline, b"\n"))
        body = incoming.read(int(headers.get(b"content-length", 0)) + 1)[:-1]
        if command == b"ERROR\n":
            print(headers[b"code"].decode())
            sys.exit()
        if command == wanted + b"\n":
            return headers, body


def attributes_in(headers):
    listed = [map(unquote_to_bytes, item.split(b"=")) for item in headers.get(b"weir-attributes", b"").split(b"&") if item]
    exact = dict(listed)
    altered = [name.replace(b"\0", b"\xef\xbf\xbd") for name in exact]
    return ({name: value for name, value in headers.items() if name not in (*OF_THE_FRAME, *altered)} | exact).items()


send(b"CONNECT", {b"accept-version": b"1.2", b"client-id": mode} | ({b"sequence": b"n"} if step == "raise" else {}))
receive(b"CONNECTED")
if step == "raise":
    send(b"SEND", {b"destination": b"/topic/a", b"n": number})
elif step == "send":
    for attributes, payload in map(event_of, sys.stdin):
        send(b"SEND", dict(attributes) | {b"content-length": len(payload)}, payload)
else:
    send(b"SUBSCRIBE", {b"id": b"s", b"destination": b"*", b"durable": True, b"open": b"resume", b"ack": mode, b"receipt": b"open"})
    if step == "resume":
        receive(b"RECEIPT")
    for _ in range(number):
        message, payload = receive(b"MESSAGE")
        print(message[b"n"].decode() if step == "take" else line_of(attributes_in(message), payload))
        send(b"ACK", {b"id": message[b"ack"]})
send(b"DISCONNECT", {b"receipt": b"bye"})
while receive(b"RECEIPT")[0][b"receipt-id"] != b"bye":
    pass
