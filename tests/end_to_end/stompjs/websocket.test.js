// @stomp/stompjs over WebSocket, against the brokers whose URLs are in WEIR_READER and WEIR_WRITER.
// In a secure cluster WEIR_PASSCODE is a credential, and Node is given the authority in NODE_EXTRA_CA_CERTS.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { Client } from "@stomp/stompjs";
import WebSocket from "ws";

const { WEIR_READER, WEIR_WRITER, WEIR_PASSCODE } = process.env;

/** A connected client whose messages, errors and heart-beats can be awaited in turn. */
async function call(context, brokerURL, { connectHeaders, expecting = "CONNECTED", ...options } = {}) {
  const arrived = [];
  let wake = () => {};
  const note = (frame) => (arrived.push(frame), wake());
  const client = new Client({
    webSocketFactory: () => new WebSocket(brokerURL, ["v10.stomp", "v11.stomp", "v12.stomp"]),
    connectHeaders: { passcode: WEIR_PASSCODE ?? "", ...connectHeaders },
    reconnectDelay: 0,
    onConnect: note,
    onStompError: note,
    onUnhandledReceipt: note,
    onWebSocketClose: () => note({ command: "closed" }),
    ...options,
  });
  const next = async (command) => {
    while (arrived.length === 0) await new Promise((resolve) => (wake = resolve));
    const frame = arrived.shift();
    assert.equal(frame.command, command, frame.body);
    return frame;
  };
  const subscribe = (destination, headers) => client.subscribe(destination, note, { id: "s", receipt: "r", ...headers });
  const publish = (message) => {
    client.publish({ ...message, headers: { receipt: "r", ...message.headers } });
    return next("RECEIPT");
  };
  client.activate();
  context.after(() => client.deactivate());
  return { client, next, subscribe, publish, greeting: await next(expecting) };
}

test("a selector picks messages, and replace:true moves it", async (context) => {
  const reader = await call(context, WEIR_READER), writer = await call(context, WEIR_WRITER);
  assert.equal(reader.greeting.headers.version, "1.2");
  assert.equal(reader.client.webSocket.protocol, "v12.stomp");
  const publishBoth = async () => {
    for (const price of ["99.50", "101.25"]) await writer.publish({ destination: "/topic/q", headers: { price }, body: "é" });
  };
  for (const [selector, price] of [["price > 100", "101.25"], ["price < 100", "99.50"]]) {
    reader.subscribe("/topic/q", { selector, replace: "true" });
    await reader.next("RECEIPT");
    await publishBoth();
    const message = await reader.next("MESSAGE");
    assert.deepEqual([message.headers.price, message.body], [price, "é"]);
  }
});

test("a large binary body survives being sent in pieces", async (context) => {
  const reader = await call(context, WEIR_READER);
  const writer = await call(context, WEIR_WRITER, { splitLargeFrames: true, maxWebSocketChunkSize: 1001 });
  reader.subscribe("/topic/blobs");
  await reader.next("RECEIPT");
  const binaryBody = Uint8Array.from({ length: 1 << 20 }, (_, index) => index * 7), body = "text ".repeat(5000);
  await writer.publish({ destination: "/topic/blobs", binaryBody });
  await writer.publish({ destination: "/topic/blobs", body });
  assert.deepEqual((await reader.next("MESSAGE")).binaryBody, binaryBody);
  assert.equal((await reader.next("MESSAGE")).body, body);
});

test("a durable subscription keeps what comes while it is away", async (context) => {
  const identity = { connectHeaders: { "client-id": "browser" } };
  const durable = { "activemq.subscriptionName": "news", ack: "client-individual" };
  const first = await call(context, WEIR_READER, identity), writer = await call(context, WEIR_WRITER);
  first.subscribe("/topic/news", durable);
  await first.next("RECEIPT");
  await first.client.deactivate();
  await writer.publish({ destination: "/topic/news", body: "while away" });

  const second = await call(context, WEIR_WRITER, identity);
  second.subscribe("/topic/news", durable);
  const message = await second.next("MESSAGE");
  assert.equal(message.body, "while away");
  message.ack();
  await second.next("RECEIPT");
});

test("heart-beats come, and a ping gets its pong", async (context) => {
  let onBeat;
  const beat = new Promise((resolve) => (onBeat = resolve));
  const { client } = await call(context, WEIR_READER, { heartbeatIncoming: 1000, onHeartbeatReceived: onBeat });
  await beat;
  client.webSocket.ping("there?");
  assert.equal(String(await once(client.webSocket, "pong")), "there?");
});

test("a malformed selector gets an ERROR that points at the place", async (context) => {
  const reader = await call(context, WEIR_READER);
  reader.subscribe("/topic/>", { selector: "price >" });
  const error = await reader.next("ERROR");
  assert.equal(error.headers.code, "invalid_filter");
  assert.match(error.body, /price >\n +\^/);
  await reader.next("closed");
});

test("a wrong passcode gets an ERROR", { skip: !WEIR_PASSCODE }, async (context) => {
  const { greeting } = await call(context, WEIR_READER, { connectHeaders: { passcode: "guess" }, expecting: "ERROR" });
  assert.equal(greeting.headers.code, "unauthenticated");
});
