# STOMP as clients and other brokers speak it

**Status: stands.** The gateway writes what common clients can read, honours or refuses other brokers' requests, follows
version 1.0's own rules, and delivers past a skipped message.

The gateway followed the 1.2 standard, and was tested with two tolerant clients. Other brokers' public bug reports
suggested cases in which that loses messages without any error. Each was reproduced, and the sources of the PHP, Ruby and Perl
clients were read for more.

## Output

| Client | What went wrong | Now |
|---|---|---|
| PHP | It drops the byte after a frame's NUL, and lost four of five queued messages | A line feed follows each frame, except in a WebSocket |
| Two libraries | They need `session` in CONNECTED | It is the broker's name and 64 random bits |
| Ruby, 1.0 | It raises on a blank header, and a durable subscriber meets it at each start | Left out in 1.0 |
| Ruby | It takes the first text like `content-length:N` in any header (found by reading) | That header comes first |
| OpenSSL 3 | A clean end was reported as an error | close_notify |
| Perl, TLS | It read 304 of 311 messages, and then waited | Records hold at most 4 KiB |

The last showed only when the clients' test was repeated over TLS. The client takes 8 KiB of a 16 KiB record and then polls
the socket, which is empty. One record for each frame would cost 22 bytes and a call for every message, and still fail for
long ones. Records of 4 KiB cost 22 bytes in 4,096. Their processor time was not measured.

A wrong guess: Ruby was expected to raise on a header that is not UTF-8. It does not, so such headers still pass unchanged.

## Dialects

| Option | Why not, or why |
|---|---|
| Refuse every unknown header | Ruby puts `content-type` on every frame, applications add tokens, and a SEND's headers are its data |
| List exact names | Misses `activemq.subscriptionname`, `Selector`, and Python's `True` |
| **Look for words in SUBSCRIBE's header names, ignoring case and punctuation; exact names in SEND** | One row covers many spellings. A feed's `expiration` stays an attribute |

What has an exact equivalent is honoured: durable names, `durable:true` with a `client-id`, and a final `#` or `**`.
A dialect that uses none of the listed words is still ignored.

## Version 1.0

Padding is dropped, as the examples of its standard need. CONNECT is trimmed only once its version is known, or a
1.2 client-id with a space would name another session. A line feed in a value is still written `\n`: leaving the header out would lose more,
and stomp.py reads it back.

## A skipped ACK

The limit of 10,000 counted every message since the oldest unacknowledged one.

| Option | Why not, or why |
|---|---|
| ERROR at 10,000 | It ends a worker that has merely one slow job, at 10,000 messages a second after one second |
| Keep every id behind the gap | About 110 bytes a message without end |
| **Keep, of each run of acknowledged messages, the last from each publisher** | The bookmark needs no more. 100,000 messages behind two gaps take under 200 kB |

A change still cannot pass a skipped message, since it is logged together with the position before which all is confirmed. Resuming
is a change, and a session that is behind gets nothing while one waits. So after 60 s without a message or an ACK the client gets an ERROR that
names the message. If no later message has been acknowledged, that takes [ten minutes](checking-the-rules-clients.md).

## The selector's limits

The gateway adds up to two tests and a level of parentheses for the destination, and may double a test on a JMS field.
Raising the limits for everybody would make the documented ones false, and a flag would have to pass through the wire, the
session log and every place that compiles a stored filter. So the flag is in the text: a prefix that changes no meaning, used only
when the text is past a limit. The limit on work still counts everything, since that work is real.

## Tests

`tests/end_to_end/stomp_clients_test.py`, `Dialects.*`, `Stomp.*VersionOne*`, `Stomp.*Skipped*`, `AckTracker.AnyNumberOf*`
and `Selector.WhatTheGatewayAddsDoesNotCountTowardTheLimits`.
