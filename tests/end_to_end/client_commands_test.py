"""Runs the real `weir` program against a broker that each test plays by hand, frame by frame (docs/internals/wire.md)."""
import fcntl
import json
import os
import select
import signal
import socket
import struct
import subprocess
import time
import unittest

from harness import WEIR

HELLO, OPEN, PUBLISH, CHANGE, CONFIRM, CLOSE, ASK = range(1, 8)
WELCOME, OPENED, REDIRECT, ANSWERED, REFUSED, DELIVERIES, CHECKPOINT, ENDED, REPLY = range(32, 41)
INVALID_FILTER, DUPLICATE_SUBSCRIPTION, FENCED, SESSION_EXPIRED, SESSION_DELETED, CLOSED = 1, 7, 11, 12, 13, 16
PATIENCE = 60  # Only so that a hang ends.


def encode(field):
    if isinstance(field, int):
        return bytes([field]) if field < 128 else bytes([field & 127 | 128]) + encode(field >> 7)
    data = field.encode() if isinstance(field, str) else field
    return encode(len(data)) + data


class Broker:
    def __init__(self, test):
        self.listener = test.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.listener.settimeout(PATIENCE)
        self.address, self.test = "127.0.0.1:%d" % self.listener.getsockname()[1], test

    def accept(self):
        self.connection = self.test.enterContext(self.listener.accept()[0])
        self.connection.settimeout(PATIENCE)
        self.input = self.test.enterContext(self.connection.makefile("rb"))
        self.expect(HELLO)
        self.say(WELCOME, "a1", 0, PATIENCE * 1000, 0, 2)

    def open(self):
        self.accept()
        self.expect(OPEN)
        self.say(OPENED, 1, 0, 0, 100, 0, 0, 1)  # It takes bookmarks.

    def say(self, kind, *fields):
        body = bytes([kind]) + b"".join(map(encode, fields))
        self.connection.sendall(struct.pack("<I", len(body)) + body)

    def deliver(self, number, payload=b"", name=b"n"):
        event = struct.pack("<I", 1 | 3 << 12) + b"\x01\x01" + name + struct.pack("<q", number) + payload
        shape, values = event[:7], event[7:]
        self.say(DELIVERIES, len(values) * 4 + 3, b"p", number, shape, *values, 1, 1, 2, 0)  # Bytes below 128.

    def next(self):
        """The next frame, or nothing once the client has hung up."""
        try:
            length = self.input.read(4)
            return length and self.input.read(struct.unpack("<I", length)[0])
        except ConnectionResetError:
            return b""

    def expect(self, kind):
        frame = self.next()
        self.test.assertEqual(frame[:1], bytes([kind]), frame)
        return frame[1:]

    def reply(self, answer, number=1):
        """`number` counts the questions on one connection."""
        if number == 1:
            self.accept()
        question = json.loads(self.expect(ASK)[2:])
        self.say(REPLY, number, json.dumps(answer))
        return question


class Case(unittest.TestCase):
    def setUp(self):
        signal.alarm(PATIENCE)
        self.broker = Broker(self)

    def start(self, *arguments, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL):
        self.weir = self.enterContext(subprocess.Popen(
            [WEIR, *arguments], env=os.environ | {"WEIR_SERVER": self.broker.address},
            stdin=stdin, stdout=subprocess.PIPE, stderr=stderr))
        self.addCleanup(self.weir.kill)

    def write(self, text):
        self.weir.stdin.write(text.encode())
        self.weir.stdin.flush()

    def expect(self, **fields):
        line = json.loads(self.weir.stdout.readline())
        self.assertEqual({key: line.get(key) for key in fields}, fields)

    def expect_connection(self):
        """A client whose Welcome takes over 500 ms says so first, once. That depends on this test's own speed."""
        line = json.loads(self.weir.stdout.readline())
        if (line["type"], line.get("state"), line.get("reason")) == ("status", "disconnected", "no answer yet"):
            line = json.loads(self.weir.stdout.readline())
        self.assertEqual((line["type"], line.get("state"), line.get("broker")), ("status", "connected", "a1"))

    def expect_exit(self, status):
        self.assertEqual(self.weir.stdout.read(), b"")
        self.assertEqual(self.weir.wait(), status)


class Arguments(Case):
    def test_an_empty_value_is_a_usage_error(self):
        for arguments in (["pub", "--name=", '{"n": 1}'], ["pub", "[]"], ["pub", "--name", ""], ["pub", "--advertise", ""],
                          ["pub", "--credential", ""], ["sub", "--session", "", "TRUE"], ["sub", "--session=", "TRUE"],
                          ["sub", "--count", "", "TRUE"], ["status", "--ca", ""], ["status", "--server", ""],
                          ["broker", "--config", "nowhere.toml", "--data", ""]):
            with self.subTest(arguments):
                result = subprocess.run([WEIR, *arguments], env=os.environ | {"WEIR_SERVER": self.broker.address},
                                        stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=PATIENCE / 2)
                self.assertEqual(result.returncode, 2)
                self.assertIn("must not be empty", result.stderr)


class Pub(Case):
    def test_answers_probes_while_its_output_is_not_read(self):
        self.start("pub", "--name", "p", "--sequence", "n")
        self.broker.open()
        fcntl.fcntl(self.weir.stdout, fcntl.F_SETPIPE_SZ, 4096)
        self.write("?\n" * 2000)  # Their refusals are far more than the pipe holds.
        select.select([self.weir.stdout], [], [])
        self.broker.say(ANSWERED, 1, 0, 0, 1)
        self.broker.expect(PUBLISH)

    def setUp(self):
        super().setUp()
        self.start("pub", "--name", "p", "--json")
        self.broker.open()

    def test_answers_while_a_line_is_half_written_and_takes_a_last_line_without_newline(self):
        self.write('{"a": 1}\n{"a"')
        self.broker.expect(PUBLISH)
        self.broker.say(ANSWERED, 1, 1)
        self.expect(type="ack", id="p:101")
        self.write(": 2}")
        self.weir.stdin.close()
        self.broker.expect(PUBLISH)
        self.broker.say(ANSWERED, 1, 2)
        self.expect(type="ack", id="p:102")
        self.expect_exit(0)

    def test_bad_lines_are_answered_in_turn(self):
        self.write('{"a": 1}\nnonsense\n\n' + "x" * (9 << 20) + "\n")
        self.weir.stdin.close()
        self.broker.expect(PUBLISH)
        self.broker.say(ANSWERED, 1, 1)
        self.expect(type="ack")
        for code in "invalid_event", "event_too_large":
            self.expect(type="error", code=code)
        self.expect_exit(1)

    def test_an_unknown_outcome_is_not_called_an_error(self):
        self.write('{"a": 1}\n')
        self.broker.expect(PUBLISH)
        self.broker.say(ENDED, 1, FENCED, "taken over")
        self.expect(type="fatal", code="fenced", unanswered=1)
        self.expect_exit(1)


class FailingInput(Case):
    def start_on_a_connection(self, *arguments):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.source = self.enterContext(socket.create_connection(listener.getsockname()))
            self.start(*arguments, stdin=self.enterContext(listener.accept()[0]))
        self.broker.open()

    def reset(self):
        self.source.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.source.close()

    def test_pub_answers_the_whole_lines_and_fails(self):
        self.start_on_a_connection("pub", "--json")
        self.source.sendall(b'{"a": 1}\n{"a": 2}')
        self.broker.expect(PUBLISH)
        self.reset()
        self.broker.say(ANSWERED, 1, 1)
        self.expect(type="ack")
        self.expect(type="fatal", code="io_error")
        self.expect_exit(1)

    def test_sub_fails(self):
        self.start_on_a_connection("sub", "--json", "--session", "s", "--stdin")
        self.expect_connection()
        self.reset()
        self.broker.expect(CLOSE)
        self.broker.say(ENDED, 1, CLOSED, "")
        self.expect(type="fatal", code="io_error")
        self.expect_exit(1)


class Sub(Case):
    def open(self, *arguments):
        self.start("sub", "--json", *arguments)
        self.broker.open()
        self.expect_connection()

    def test_one_ordered_stream_that_outlives_its_input(self):
        self.open("--session", "s", "--stdin")
        self.write('{"op": "subscribe", "id": 1, "filter": "n >"}\n{"op": "modify", "id": 2}\n')
        self.weir.stdin.close()
        self.broker.expect(CHANGE)
        self.broker.say(REFUSED, 1, 1, 1, INVALID_FILTER, "no")
        self.broker.deliver(5, b"hello")
        self.broker.say(ENDED, 1, SESSION_EXPIRED, "too slow")
        self.expect(type="error", op="subscribe", id=1, code="invalid_filter")
        self.expect(type="error", op="modify", id=2, code="invalid_request")
        self.expect(type="event", id="p:5", subscriptions=[1], attributes={"n": 5, "$payload": "hello"})
        self.expect(type="fatal", code="session_expired")
        self.expect_exit(1)

    def test_confirms_what_it_has_printed_and_says_goodbye_when_signalled(self):
        self.open("--session", "s")
        self.broker.deliver(1)
        self.broker.say(CHECKPOINT, 7)
        self.assertEqual(self.broker.expect(CONFIRM), encode(7))
        self.expect(type="event")
        self.weir.terminate()
        self.assertEqual(self.broker.expect(CLOSE), b"\x01\x01")
        self.broker.say(ENDED, 1, CLOSED, "")
        self.expect_exit(0)

    def test_goes_on_closing_while_events_come_and_fails_if_it_gives_up(self):
        self.open("--session", "s")
        self.weir.terminate()
        self.broker.expect(CLOSE)
        for number in range(1, 31):  # This takes longer than it would wait for a silent broker.
            self.broker.deliver(number)
            self.expect(id=f"p:{number}")
            time.sleep(0.1)
        self.expect_exit(1)

    def test_never_confirms_what_it_could_not_print(self):
        self.open("--session", "s")
        self.weir.stdout.close()
        self.weir.send_signal(signal.SIGSTOP)  # So that both frames are read in one turn.
        self.broker.deliver(1)
        self.broker.say(CHECKPOINT, 7)
        self.weir.send_signal(signal.SIGCONT)
        self.assertNotIn(CONFIRM, [frame[0] for frame in iter(self.broker.next, b"")])
        self.assertEqual(self.weir.wait(), 1)

    def close_at_bookmark(self, bookmark):
        """Nothing is confirmed meanwhile. A plain Close may come first."""
        while not self.broker.expect(CLOSE).endswith(encode(bookmark)):
            pass
        self.broker.say(ENDED, 1, CLOSED, "closed")
        self.assertNotIn(CONFIRM, [frame[0] for frame in iter(self.broker.next, b"")])

    def test_never_confirms_events_beyond_the_count(self):
        self.open("--session", "s", "--count", "1")
        self.weir.send_signal(signal.SIGSTOP)
        self.broker.deliver(1)
        self.broker.deliver(2)
        self.broker.say(CHECKPOINT, 7)
        self.weir.send_signal(signal.SIGCONT)
        self.close_at_bookmark("p:1\n")
        self.expect(id="p:1")
        self.expect_exit(0)

    def test_fails_if_the_count_is_reached_before_a_filter_is_in_force(self):
        self.open("--session", "s", "--count", "1", "n > 1")
        self.broker.expect(CHANGE)
        self.broker.deliver(1)
        self.broker.deliver(2)
        self.expect(id="p:1")
        self.assertEqual(self.weir.wait(), 1)

    def test_an_unnamed_session_deletes_itself(self):
        self.open("--stdin", "--count", "1")
        self.broker.deliver(1)
        self.broker.expect(CLOSE)
        self.assertEqual(self.broker.expect(OPEN)[-1], 1)
        self.broker.say(ENDED, 2, SESSION_DELETED, "")
        self.expect(type="event")
        self.expect_exit(0)

    def test_for_people_a_filter_argument_replaces_the_one_from_last_time(self):
        self.start("sub", "--session", "s", "n > 1")
        self.broker.open()
        # It is one request, `ensure`. A second, after a refusal, would overtake the changes from standard input.
        self.assertEqual(self.broker.expect(CHANGE), b"".join(map(encode, [1, 1, 0, 3, 2, "n > 1"])))
        self.broker.deliver(5, b"hello")
        self.assertEqual(self.weir.stdout.readline(), b'p:5 [1] n=5 "hello"\n')

    def test_for_people_an_attribute_name_cannot_begin_a_line(self):
        self.start("sub", "--session", "s", "n > 1")
        self.broker.open()
        self.broker.deliver(5, name=b"\n")
        self.assertEqual(self.weir.stdout.readline(), b'p:5 [1] "\\n"=5\n')


class Operating(Case):
    def setUp(self):
        super().setUp()
        self.members = {name: Broker(self) for name in "abc"}
        self.membership = {"logs": 1, "members": [{"name": name, "client": it.address} for name, it in self.members.items()]}

    def answer_survey(self, primary, backup):
        self.broker.reply(self.membership)
        self.answer_reports(primary, backup)

    def answer_reports(self, primary, backup, number=1):
        questions = []
        roles = {primary: {"role": "primary", "partner": backup}, backup: {"role": "backup", "partner": primary}}
        for name, member in self.members.items():
            logs = [roles[name] | {"log": "x", "epoch": 1, "complete": True, "in_sync": True}] if name in roles else []
            questions.append(member.reply({"broker": name, "ready": True, "logs": logs}, number))
        return questions

    def test_status_asks_every_broker(self):
        self.start("status", "--json", "--timeout", str(PATIENCE))
        self.answer_survey("a", "b")
        self.expect(healthy=True, problems=[])
        self.expect_exit(0)

    def answer_with_a_check_unfinished(self, names):
        self.broker.reply(self.membership)
        for name in names:
            report = {"broker": name, "ready": True, "check_unfinished": True, "problems": ["it waits"]}
            self.assertFalse(self.members[name].reply(report)["same_check"])

    def test_status_gives_an_unfinished_check_more_time(self):
        self.start("status", "--json", "--timeout", str(PATIENCE))
        self.answer_with_a_check_unfinished("abc")
        for question in self.answer_reports("a", "b", number=2):
            self.assertTrue(question["same_check"])
        self.expect(healthy=True, problems=[])
        self.expect_exit(0)

    def test_status_does_not_wait_for_checks_if_a_broker_is_down(self):
        self.start("status", "--json", "--timeout", str(PATIENCE))
        self.answer_with_a_check_unfinished("ab")
        self.members["c"].reply({"error": {"code": "unavailable", "message": "gone"}})
        self.expect(healthy=False, problems=["c is down: gone", "a: it waits", "b: it waits",
                                             "the brokers that answered hold 0 logs, not 1"])
        self.expect_exit(1)

    def test_status_fails_without_etcd(self):
        self.start("status", "--json", "--timeout", str(PATIENCE))
        self.broker.reply({"error": {"code": "unavailable", "message": "no quorum"}})
        self.expect(healthy=False, problems=["no membership: no quorum"])
        self.expect_exit(1)

    def test_a_broker_is_retired_only_once_its_logs_have_moved(self):
        self.start("drain", "b", "--retire", "--json")
        self.broker.reply(self.membership | {"revision": 7})
        self.assertEqual(self.broker.reply({}), {"op": "drain", "broker": "b", "state": "draining", "revision": 7})
        self.answer_survey("a", "b")
        self.answer_survey("a", "c")
        self.broker.reply(self.membership | {"revision": 8})
        self.assertEqual(self.broker.reply({}), {"op": "drain", "broker": "b", "state": "retired", "revision": 8})
        self.expect(type="ack")
        self.expect_exit(0)

    def test_a_retired_broker_that_still_runs_must_confirm_a_revocation(self):
        self.membership["members"][2]["retired"] = True
        self.start("tenant", "revoke", "acme", "--json")
        for answer in {"revision": 7}, {}, self.membership:
            self.broker.reply(answer)
        self.members["a"].reply({})
        self.members["b"].reply({})
        self.members["c"].reply({"error": {"code": "internal", "message": "the record cannot be read"}})
        self.expect(unconfirmed=["c"])
        self.expect_exit(1)

    def test_the_brokers_that_must_confirm_are_read_from_etcd_after_the_change(self):
        self.start("tenant", "revoke", "acme", "--json")
        self.assertEqual(self.broker.reply({"revision": 7})["op"], "tenant")
        self.broker.reply({})
        self.assertEqual(self.broker.reply({"error": {"code": "io_error", "message": "no"}}), {"op": "membership"})
        self.expect_exit(1)

    def test_a_replaced_machine_that_still_runs_leaves_a_revocation_unconfirmed(self):
        former = Broker(self)
        self.start("tenant", "revoke", "acme", "--json")
        for answer in {"revision": 7}, {}, self.membership | {"former_machines": [{"name": "b", "peer": former.address}]}:
            self.broker.reply(answer)
        for member in self.members.values():
            member.reply({})
        self.expect(unconfirmed=[f"the former b at {former.address}"])
        self.expect_exit(1)

    def test_so_does_one_at_whose_address_nothing_listens(self):
        former = Broker(self)
        former.listener.shutdown(socket.SHUT_RDWR)
        self.start("tenant", "revoke", "acme", "--json")
        for answer in {"revision": 7}, {}, self.membership | {"former_machines": [{"name": "b", "peer": former.address}]}:
            self.broker.reply(answer)
        for member in self.members.values():
            member.reply({})
        self.expect(unconfirmed=[f"the former b at {former.address}"])
        self.expect_exit(1)

    def revoke_while_c_refuses_calls(self, **state):
        """A firewall that refuses a call looks like a closed port."""
        self.membership["members"][2] |= state
        self.members["c"].listener.shutdown(socket.SHUT_RDWR)
        self.start("tenant", "revoke", "acme", "--json")
        for answer in {"revision": 7}, {}, self.membership:
            self.broker.reply(answer)
        self.members["a"].reply({})
        self.members["b"].reply({})

    def test_a_retired_broker_behind_a_firewall_leaves_a_revocation_unconfirmed(self):
        self.revoke_while_c_refuses_calls(retired=True)
        self.expect(unconfirmed=["c"])
        self.expect_exit(1)

    def test_a_retired_broker_that_is_recorded_as_stopped_need_not_confirm(self):
        self.revoke_while_c_refuses_calls(retired=True, stopped=True)
        self.expect(unconfirmed=[])
        self.expect_exit(0)

    def test_an_order_that_another_change_overtook_is_given_again(self):
        self.start("drain", "b", "--undo", "--json")
        self.broker.reply(self.membership | {"revision": 7})
        self.broker.reply({"error": {"code": "conflict", "message": "changed"}})
        self.broker.reply(self.membership | {"revision": 9})
        # On the same connection, or a load balancer could send every order to a broker that did not give its moment.
        self.assertEqual(self.broker.reply({}, number=2)["revision"], 9)
        self.expect(type="ack")
        self.expect_exit(0)

    def test_an_order_quotes_the_moment_that_came_with_its_revision(self):
        self.start("drain", "b", "--undo", "--json")
        self.broker.reply(self.membership | {"revision": 7, "moment": 5})
        self.assertEqual(self.broker.reply({}).get("moment"), 5)
        self.expect(type="ack")
        self.expect_exit(0)

    def leave_a_drain_in_doubt(self):
        self.start("drain", "b", "--undo", "--json", stderr=subprocess.PIPE)
        self.broker.reply(self.membership | {"revision": 7})
        self.broker.accept()
        self.broker.expect(ASK)
        self.assertIn(b"waiting for the outcome", self.weir.stderr.readline())

    def test_an_order_that_has_no_answer_is_given_until_it_succeeds(self):
        self.leave_a_drain_in_doubt()
        self.broker.reply(self.membership | {"revision": 7})
        self.assertEqual(self.broker.reply({}, number=2)["revision"], 7)
        self.expect(type="ack")
        self.expect_exit(0)

    def test_a_command_that_tries_again_says_that_its_order_may_yet_take_effect(self):
        self.start("drain", "b", "--undo", "--json", stderr=subprocess.PIPE)
        for number in 1, 2:  # The first conflict is not worth a note.
            self.broker.reply(self.membership | {"revision": 7})
            self.broker.reply({"error": {"code": "conflict", "message": "too late"}}, number)
        self.assertIn(b"may yet take effect: too late", self.weir.stderr.readline())
        self.broker.reply(self.membership | {"revision": 7})
        self.broker.reply({}, number=2)
        self.expect(type="ack")
        self.expect_exit(0)

    def test_an_interrupted_command_says_that_the_outcome_is_unknown(self):
        self.leave_a_drain_in_doubt()
        self.weir.terminate()
        self.assertIn(b"the outcome is unknown", self.weir.stderr.read())
        self.expect_exit(-signal.SIGTERM)

    def test_a_caller_that_is_locked_out_after_its_order_is_told_that_the_outcome_is_unknown(self):
        self.leave_a_drain_in_doubt()
        self.broker.reply({"error": {"code": "forbidden", "message": "no"}})
        self.assertIn("The outcome is unknown", json.loads(self.weir.stdout.readline())["message"])
        self.expect_exit(1)

    def test_a_refusal_does_not_confirm_a_revocation(self):
        self.start("tenant", "revoke", "acme", "--json")
        self.broker.reply({"revision": 7})
        self.assertEqual(self.broker.reply({})["revision"], 7)
        self.broker.reply(self.membership)
        self.members["a"].reply({"revision": 8})
        self.members["b"].reply({"error": {"code": "forbidden", "message": "no"}})
        self.members["c"].reply({"error": {"code": "unauthenticated", "message": "no"}})
        self.assertEqual(sorted(json.loads(self.weir.stdout.readline())["unconfirmed"]), ["b", "c"])
        self.expect_exit(1)

    def test_recover_will_not_wipe_a_log_that_has_a_complete_copy(self):
        self.start("recover", "x", "--on", "c", "--empty", "--json")
        self.broker.reply({"revision": 7})
        self.answer_survey("a", "b")
        self.expect(type="error", code="invalid_request")
        self.expect_exit(1)

    def refuse_a_recovery(self, code):
        """Returns the order's id."""
        self.start("recover", "x", "--on", "c", "--empty", "--json")
        self.assertEqual(self.broker.reply({"revision": 7, "order": 3}), {"op": "placement", "log": "x"})
        self.answer_survey(None, None)
        self.assertEqual(self.members["c"].reply({"revision": 8, "moment": 5}), {"op": "placement", "log": "x"})
        question = self.members["c"].reply({"error": {"code": code, "message": "x is well"}})
        order = question.pop("order")
        self.assertEqual(question, {"op": "recover", "log": "x", "empty": True, "revision": 7, "moment": 5})
        return order

    def test_recover_goes_to_the_broker_that_is_to_lead_and_fails_only_once_its_order_is_void(self):
        self.refuse_a_recovery("invalid_request")
        for answer in {"error": {"code": "unavailable", "message": "etcd did not answer"}}, {"order": 3}:
            self.assertEqual(self.broker.reply(answer), {"op": "settle", "log": "x", "revision": 7})
        self.expect(type="error", code="invalid_request", message="x is well")
        self.expect_exit(1)

    def test_recover_succeeds_if_another_copy_of_its_order_was_recorded(self):
        self.broker.reply({"order": self.refuse_a_recovery("conflict")})
        self.expect(type="ack")
        self.expect_exit(0)

    def test_recover_says_if_another_order_has_taken_its_place(self):
        self.broker.reply({"order": self.refuse_a_recovery("invalid_request") + 4})
        self.expect(type="error", code="conflict")
        self.expect_exit(1)


if __name__ == "__main__":
    unittest.main()
