// A minimal gateway for Node.js 18 or later, written from docs/gateways.md. It has no dependencies.
//
// Usage: GRIDTWIN_CREDENTIAL=... node gateway.mjs HOST:PORT GATEWAY_ID [CA.pem] < readings
//
// Each input line is "SENSOR_ID VALUE", and is stamped with the present time. The program exits once its input has
// ended and every batch is answered. It keeps unacknowledged batches in memory only; a production gateway also writes
// them to disk, replays them on credit, and repeats the positions of on-change breakers every 10 s.

import { readFileSync } from "node:fs";
import net from "node:net";
import { createInterface } from "node:readline";
import tls from "node:tls";

const FORMAT_VERSION = 1;
const [BATCH, HELLO, ACKNOWLEDGEMENT, WELCOME, REDIRECT, FAILURE, REFUSAL, REJECTION] = [1, 2, 16, 17, 18, 19, 20, 21];
const [PREFIX_SIZE, HEADER_SIZE, READING_SIZE, MAX_READING_COUNT] = [8, 56, 10, 65536];
const FLUSH_INTERVAL_MS = 100;
const RESPONSE_TIMEOUT_MS = 2000;
const POSITIONS = new Map([["intermediate", 0], ["open", 1], ["closed", 2], ["bad", 3]]);

const [address, gatewayId, caPath] = process.argv.slice(2);
const credential = process.env.GRIDTWIN_CREDENTIAL;
if (!gatewayId || !credential) {
  exitWithError("usage: GRIDTWIN_CREDENTIAL=... node gateway.mjs HOST:PORT GATEWAY_ID [CA.pem]");
}

const portStart = address.lastIndexOf(":");
let replicas = [[address.slice(0, portStart), Number(address.slice(portStart + 1))]];
let connectionCount = 0;
let socket = null; // Set from the Welcome until the connection closes.
let wireIndices = null;
let readings = [];
let isInputOpen = true;
let nextBatchId = 1;
let reportedUntilUs = 0;
const unacknowledged = new Map(); // Batch ID to { message, sentAtMs, retryAtMs }.

function exitWithError(message) {
  console.error(message);
  process.exit(1);
}

// Strictly increasing, so that two readings of one sensor never share an identity.
let lastTimeUs = 0;
function getTimeUs() {
  lastTimeUs = Math.max(lastTimeUs + 1, Date.now() * 1000);
  return lastTimeUs;
}

function createMessage(type, size) {
  const message = Buffer.alloc(size);
  message.writeUInt32LE(size, 0);
  message.writeUInt8(type, 4);
  message.writeUInt8(FORMAT_VERSION, 5);
  return message;
}

function encodeHello() {
  const content = Buffer.from(JSON.stringify({ gateway_id: gatewayId, credential, needs_sensors: !wireIndices }));
  const message = createMessage(HELLO, PREFIX_SIZE + content.length);
  content.copy(message, PREFIX_SIZE);
  return message;
}

function encodeBatch(batchId, fromUs, untilUs) {
  const baseUs = readings.length ? readings[0].timeUs : untilUs;
  const message = createMessage(BATCH, HEADER_SIZE + READING_SIZE * readings.length);
  message.writeUInt32LE(batchId, 8);
  message.writeBigInt64LE(BigInt(baseUs), 24);
  message.writeBigInt64LE(BigInt(fromUs), 32);
  message.writeBigInt64LE(BigInt(untilUs), 40);
  readings.forEach(({ wireIndex, value, timeUs }, row) => {
    const offset = HEADER_SIZE + READING_SIZE * row;
    message.writeUInt16LE(wireIndex, offset);
    message.writeFloatLE(value, offset + 2);
    message.writeUInt32LE((timeUs - baseUs) * 256, offset + 6); // The low byte is the quality; 0 is good.
  });
  return message;
}

function flushReadings() {
  const untilUs = getTimeUs();
  const message = encodeBatch(nextBatchId, reportedUntilUs, untilUs);
  unacknowledged.set(nextBatchId, { message, sentAtMs: null, retryAtMs: 0 });
  [nextBatchId, reportedUntilUs, readings] = [(nextBatchId + 1) >>> 0, untilUs, []];
}

function addReading(line) {
  const [sensorId, text] = line.trim().split(/\s+/);
  if (!wireIndices.has(sensorId)) {
    if (sensorId) console.error(`sensor_id=${sensorId} is not one of this gateway's sensors`);
    return;
  }
  if (readings.length === MAX_READING_COUNT || (readings.length && getTimeUs() - readings[0].timeUs > 10e6)) {
    flushReadings();
  }
  readings.push({ wireIndex: wireIndices.get(sensorId), value: POSITIONS.get(text) ?? Number(text), timeUs: getTimeUs() });
}

function handleTick() {
  if (readings.length || (isInputOpen && socket)) flushReadings();
  if (!isInputOpen && !unacknowledged.size) process.exit(0);
  const nowMs = performance.now();
  for (const batch of socket ? unacknowledged.values() : []) {
    if (batch.sentAtMs === null && nowMs >= batch.retryAtMs) {
      batch.message.writeBigInt64LE(BigInt(getTimeUs()), 48);
      batch.sentAtMs = nowMs;
      socket.write(Buffer.from(batch.message));
    } else if (batch.sentAtMs !== null && nowMs - batch.sentAtMs > RESPONSE_TIMEOUT_MS) {
      socket.destroy();
      break;
    }
  }
}

function handleMessage(connection, message) {
  const type = message.readUInt8(4);
  if (type === ACKNOWLEDGEMENT) {
    unacknowledged.delete(message.readUInt32LE(8));
    return;
  }
  const content = JSON.parse(message.subarray(PREFIX_SIZE));
  if (type === WELCOME || type === REDIRECT) replicas = content.replicas;
  if (type === WELCOME) {
    socket = connection;
    connection.setTimeout(0);
    if (!wireIndices) startReading(content.sensors.ids);
  } else if (type === FAILURE && content.code !== "unavailable") {
    exitWithError(content.message);
  } else if (type === REFUSAL && unacknowledged.has(content.batch_id)) {
    const retryAtMs = performance.now() + content.retry_after_ms * (1 + Math.random() / 4);
    Object.assign(unacknowledged.get(content.batch_id), { sentAtMs: null, retryAtMs });
    if (content.cause === "unavailable") connection.destroy();
  } else if (type === REJECTION) {
    console.error(content.message);
    if (content.is_whole_batch) unacknowledged.delete(content.batch_id);
  }
}

function startReading(sensorIds) {
  wireIndices = new Map(sensorIds.map((sensorId, index) => [sensorId, index]));
  reportedUntilUs = getTimeUs();
  createInterface({ input: process.stdin }).on("line", addReading).on("close", () => (isInputOpen = false));
  setInterval(handleTick, FLUSH_INTERVAL_MS);
}

function connectToNextReplica() {
  const [host, port] = replicas[connectionCount++ % replicas.length];
  const connection = caPath ? tls.connect({ host, port, ca: readFileSync(caPath) }) : net.connect({ host, port });
  let received = Buffer.alloc(0);
  connection.setNoDelay(true).setTimeout(5 * RESPONSE_TIMEOUT_MS, () => connection.destroy());
  connection.write(encodeHello());
  connection.on("data", (data) => {
    received = Buffer.concat([received, data]);
    while (received.length >= PREFIX_SIZE && received.length >= received.readUInt32LE(0)) {
      const size = received.readUInt32LE(0);
      handleMessage(connection, received.subarray(0, size));
      received = received.subarray(size);
    }
  });
  connection.on("error", (error) => console.error(`${host}:${port}: ${error.message}`));
  connection.on("close", () => {
    socket = null;
    for (const batch of unacknowledged.values()) batch.sentAtMs = null;
    setTimeout(connectToNextReplica, 100 + 400 * Math.random());
  });
}

connectToNextReplica();
