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
const [CLOCK_REQUEST, CLOCK_RESPONSE] = [4, 24];
const [PREFIX_SIZE, HEADER_SIZE, READING_SIZE, MAX_READING_COUNT] = [8, 56, 10, 65536];
const FLUSH_INTERVAL_MS = 100;
const RESPONSE_TIMEOUT_MS = 2000;
const OFFLINE_HEARTBEAT_INTERVAL_US = 4e6;
const [MAX_CLOCK_ERROR_US, MAX_JITTER_US, MAX_IDLE_US, MAX_EXTRAPOLATION_US] = [1e6, 1e5, 2.1e6, 15e6];
const [SAMPLE_INTERVAL_US, MIN_SAMPLE_INTERVAL_US, MAX_PRECISE_WIDTH_US, MAX_DRIFT_RATE] = [10e6, 2e5, 2e5, 200e-6];
const [GOOD, PROVISIONAL, UNDECIDED, CLOCK_UNSYNCHRONIZED, FUTURE] = [0, 1, 2, 64, 128]; // From best to worst.
const IS_JUDGED = 1;
const POSITIONS = new Map([["intermediate", 0], ["open", 1], ["closed", 2], ["bad", 3]]);

const [address, gatewayId, caPath] = process.argv.slice(2);
const credential = process.env.GRIDTWIN_CREDENTIAL;
if (!gatewayId || !credential) {
  exitWithError("usage: GRIDTWIN_CREDENTIAL=... node gateway.mjs HOST:PORT GATEWAY_ID [CA.pem]");
}

const portStart = address.lastIndexOf(":");
const givenAddress = [address.slice(0, portStart), Number(address.slice(portStart + 1))];
let replicas = [givenAddress];
let isBehindProxy = false;
let connectionCount = 0;
let socket = null; // Set from the Welcome until the connection closes.
let wireIndices = null;
let tableHashes = {}; // With them, a node refuses the connection if a wire index has got another meaning.
let readings = [];
let isInputOpen = true;
let nextBatchId = 1;
let reportedUntilUs = 0;
const unacknowledged = new Map(); // Batch ID to { message, stamps, sentAtMs, retryAtMs }.

function exitWithError(message) {
  console.error(message);
  process.exit(1);
}

const getMonotonicUs = () => Math.round(performance.now() * 1000);
let lastMonotonicUs = getMonotonicUs();
let lastTimeUs = Date.now() * 1000;
let lastOffsetUs = lastTimeUs - lastMonotonicUs;
// Each bounds the cluster clock minus the monotonic clock: { requestedUs, receivedUs, minOffsetUs, maxOffsetUs }.
let samples = [];
let [extrapolationEndUs, lastRequestUs, sampleIntervalUs] = [0, 0, SAMPLE_INTERVAL_US];

// Strictly increasing between steps, so that two readings of one sensor never share an identity.
// After a step of the clock or a pause of the process, the reported interval starts again.
function advanceTime() {
  const [beforeUs, clockUs, afterUs] = [getMonotonicUs(), Date.now() * 1000, getMonotonicUs()];
  const offsetUs = Math.min(Math.max(lastOffsetUs, clockUs - afterUs), clockUs - beforeUs);
  const timeUs = Math.max(clockUs, afterUs + offsetUs - MAX_JITTER_US);
  const maxStepUs = isRefuted(samples.at(-1), lastOffsetUs) ? MAX_JITTER_US : MAX_CLOCK_ERROR_US;
  const hasStepped = Math.abs(offsetUs - lastOffsetUs) > maxStepUs || lastTimeUs - timeUs > MAX_CLOCK_ERROR_US;
  const hasGap = hasStepped || afterUs - lastMonotonicUs > MAX_IDLE_US;
  if (hasGap && wireIndices) flushReadings(lastTimeUs);
  if (hasStepped) {
    lastTimeUs = 0;
    socket?.destroy(); // A node trusts the times before that of the Hello.
    socket = null;
  }
  [lastOffsetUs, lastMonotonicUs, lastTimeUs] = [offsetUs, afterUs, Math.max(lastTimeUs + 1, timeUs)];
  if (hasGap) reportedUntilUs = lastTimeUs;
  return lastTimeUs;
}

// Returns what bounds on the cluster clock's offset prove about a clock with offsetUs.
function compareOffset({ minOffsetUs, maxOffsetUs }, offsetUs) {
  if (offsetUs > maxOffsetUs + MAX_CLOCK_ERROR_US) return FUTURE;
  if (offsetUs < minOffsetUs - MAX_CLOCK_ERROR_US) return CLOCK_UNSYNCHRONIZED;
  return Math.max(offsetUs - minOffsetUs, maxOffsetUs - offsetUs) <= MAX_CLOCK_ERROR_US ? GOOD : UNDECIDED;
}

const isRefuted = (sample, offsetUs) => Boolean(sample) && compareOffset(sample, offsetUs) > UNDECIDED;
const isPrecise = (sample) => sample.maxOffsetUs - sample.minOffsetUs <= MAX_PRECISE_WIDTH_US;

// An earlier sample bounds the true time from below. The machine may have been paused since, with all of its clocks,
// so only a later sample, or a prompt arrival at the node, bounds it from above.
function judgeTime({ monotonicUs, offsetUs }) {
  const start = samples.findLast((sample) => sample.receivedUs <= monotonicUs) ?? samples[0];
  const end = samples.find((sample) => sample.requestedUs >= monotonicUs);
  if (!end) return monotonicUs > extrapolationEndUs ? UNDECIDED : compareOffset(start, offsetUs) || PROVISIONAL;
  const changeUs = Math.max(end.minOffsetUs - start.maxOffsetUs, 0) + Math.min(end.maxOffsetUs - start.minOffsetUs, 0);
  const durationUs = end.receivedUs - start.requestedUs;
  const pastUs = (changeUs * (monotonicUs - start.requestedUs)) / durationUs;
  const [minOffsetUs, maxOffsetUs] =
    Math.abs(changeUs) <= MAX_DRIFT_RATE * durationUs // Any other change has no date.
      ? [start.minOffsetUs + pastUs, end.maxOffsetUs + pastUs - changeUs]
      : [Math.min(start.minOffsetUs, end.minOffsetUs), Math.max(start.maxOffsetUs, end.maxOffsetUs)];
  const status = compareOffset({ minOffsetUs, maxOffsetUs }, offsetUs);
  const isFinal = isPrecise(end) || end !== samples.at(-1) || isRefuted(end, offsetUs);
  return status === UNDECIDED && isFinal ? CLOCK_UNSYNCHRONIZED : status;
}

function recordSample(sample) {
  // A slow sample gives way to the next, unless it shows an error.
  if (samples.length && !isPrecise(samples.at(-1)) && compareOffset(samples.at(-1), lastOffsetUs) === UNDECIDED) {
    samples.pop();
  }
  const oldestUs = unacknowledged.values().next().value?.stamps[0].monotonicUs ?? Infinity;
  while (samples.length > 2 && samples[2].receivedUs <= oldestUs) samples.shift();
  samples.push(sample);
  extrapolationEndUs = sample.receivedUs + MAX_EXTRAPOLATION_US;
  sampleIntervalUs = compareOffset(sample, lastOffsetUs) === GOOD ? SAMPLE_INTERVAL_US : SAMPLE_INTERVAL_US / 10;
}

function requestClusterTime(connection) {
  connection.requestedUs = lastRequestUs = getMonotonicUs();
  connection.write(encodeControl(CLOCK_REQUEST, { time_us: Date.now() * 1000 }));
}

function handleClusterTime(connection, timeUs) {
  const { requestedUs } = connection;
  connection.requestedUs = null;
  advanceTime();
  if (!timeUs) connection.destroy(); // This node cannot verify its clock.
  if (connection.destroyed) return;
  const receivedUs = getMonotonicUs();
  recordSample({ requestedUs, receivedUs, minOffsetUs: timeUs - receivedUs, maxOffsetUs: timeUs - requestedUs });
  socket = connection.setTimeout(0);
}

// Returns null while the batch must wait for another sample. The node keeps a stored good copy of a flagged reading.
function encodeTransmission(batch) {
  const status = Math.max(...batch.stamps.map(judgeTime));
  if (status === UNDECIDED) return null;
  const message = Buffer.from(batch.message);
  if (status > UNDECIDED) {
    message.fill(0, 32, 48); // No claim.
    for (let offset = HEADER_SIZE; offset < message.length; offset += READING_SIZE) message[offset + 6] |= status;
  }
  if (status !== PROVISIONAL) message.writeUInt16LE(IS_JUDGED, 6);
  const offsetUs = status === PROVISIONAL ? Math.min(...batch.stamps.map((stamp) => stamp.offsetUs)) : lastOffsetUs;
  message.writeBigInt64LE(BigInt(getMonotonicUs() + offsetUs), 48);
  return message;
}

function createMessage(type, size) {
  const message = Buffer.alloc(size);
  message.writeUInt32LE(size, 0);
  message.writeUInt8(type, 4);
  message.writeUInt8(FORMAT_VERSION, 5);
  return message;
}

function encodeControl(type, fields) {
  const content = Buffer.from(JSON.stringify(fields));
  const message = createMessage(type, PREFIX_SIZE + content.length);
  content.copy(message, PREFIX_SIZE);
  return message;
}

function encodeHello() {
  const hello = { gateway_id: gatewayId, credential, needs_sensors: !wireIndices, time_us: Date.now() * 1000 };
  hello.proves_clock = true;
  return encodeControl(HELLO, { ...hello, ...tableHashes });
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

function flushReadings(untilUs) {
  const message = encodeBatch(nextBatchId, reportedUntilUs, untilUs);
  const lastStamp = { monotonicUs: lastMonotonicUs, offsetUs: lastOffsetUs };
  const stamps = [readings[0] ?? lastStamp, lastStamp];
  unacknowledged.set(nextBatchId, { message, stamps, sentAtMs: null, retryAtMs: 0 });
  [nextBatchId, reportedUntilUs, readings] = [(nextBatchId + 1) >>> 0, untilUs, []];
}

function addReading(line) {
  const [sensorId, text] = line.trim().split(/\s+/);
  if (!wireIndices.has(sensorId)) {
    if (sensorId) console.error(`sensor_id=${sensorId} is not one of this gateway's sensors`);
    return;
  }
  if (readings.length === MAX_READING_COUNT || (readings.length && lastTimeUs - readings[0].timeUs > 10e6)) {
    flushReadings(lastTimeUs);
  }
  const [wireIndex, value, timeUs] = [wireIndices.get(sensorId), POSITIONS.get(text) ?? Number(text), advanceTime()];
  readings.push({ wireIndex, value, timeUs, monotonicUs: lastMonotonicUs, offsetUs: lastOffsetUs });
}

function handleTick() {
  const timeUs = advanceTime();
  const needsHeartbeat = socket || timeUs - reportedUntilUs >= OFFLINE_HEARTBEAT_INTERVAL_US;
  if (readings.length || (isInputOpen && needsHeartbeat)) flushReadings(timeUs);
  if (!isInputOpen && !unacknowledged.size) process.exit(0);
  if (socket?.requestedUs === null && lastMonotonicUs >= lastRequestUs + sampleIntervalUs) requestClusterTime(socket);
  if (socket?.requestedUs && lastMonotonicUs - socket.requestedUs > SAMPLE_INTERVAL_US) socket.destroy();
  const nowMs = performance.now();
  for (const batch of socket ? unacknowledged.values() : []) {
    if (batch.sentAtMs === null && nowMs >= batch.retryAtMs) {
      const message = encodeTransmission(batch);
      if (!message) {
        sampleIntervalUs = MIN_SAMPLE_INTERVAL_US;
        continue;
      }
      batch.sentAtMs = nowMs;
      socket.write(message);
    } else if (batch.sentAtMs !== null && nowMs - batch.sentAtMs > RESPONSE_TIMEOUT_MS) {
      socket.destroy();
      break;
    }
  }
}

function handleMessage(connection, dialled, message) {
  const type = message.readUInt8(4);
  if (type === ACKNOWLEDGEMENT) {
    unacknowledged.delete(message.readUInt32LE(8));
    return;
  }
  const content = JSON.parse(message.subarray(PREFIX_SIZE));
  if (type === WELCOME || type === REDIRECT) {
    isBehindProxy ||= Boolean(content.address) && String(content.address) !== String(dialled);
    // Behind a proxy the nodes' own addresses may be unreachable, so the given one is tried before each of them.
    replicas = isBehindProxy ? content.replicas.flatMap((replica) => [givenAddress, replica]) : content.replicas;
    if (isBehindProxy && type === WELCOME) connectionCount = 0;
  }
  if (type === WELCOME) {
    handleClusterTime(connection, content.time_us);
    if (!wireIndices) startReading();
    if (content.sensors) {
      wireIndices = new Map(content.sensors.ids.map((sensorId, index) => [sensorId, index]).filter(([id]) => id));
      tableHashes = { sensor_table_hash: content.sensor_table_hash, definitions_hash: content.definitions_hash };
    }
  } else if (type === CLOCK_RESPONSE) {
    handleClusterTime(connection, content.time_us);
  } else if (type === FAILURE && content.code !== "unavailable") {
    exitWithError(content.message);
  } else if (type === REFUSAL && unacknowledged.has(content.batch_id)) {
    const retryAtMs = performance.now() + content.retry_after_ms * (1 + Math.random() / 4);
    Object.assign(unacknowledged.get(content.batch_id), { sentAtMs: null, retryAtMs });
    if (content.clock) extrapolationEndUs = 0; // The machine may have been paused, so wait for a sample.
    while (content.clock === "disputed" && isRefuted(samples.at(-1), lastOffsetUs)) samples.pop();
    if (content.cause === "unavailable") connection.destroy();
  } else if (type === REJECTION) {
    console.error(content.message);
    if (content.is_whole_batch) unacknowledged.delete(content.batch_id);
  }
}

function startReading() {
  reportedUntilUs = lastTimeUs;
  createInterface({ input: process.stdin }).on("line", addReading).on("close", () => (isInputOpen = false));
  setInterval(handleTick, FLUSH_INTERVAL_MS);
}

function connectToNextReplica() {
  const [host, port] = replicas[connectionCount++ % replicas.length];
  const connection = caPath ? tls.connect({ host, port, ca: readFileSync(caPath) }) : net.connect({ host, port });
  connection.requestedUs = lastRequestUs = getMonotonicUs();
  let received = Buffer.alloc(0);
  connection.setNoDelay(true).setTimeout(5 * RESPONSE_TIMEOUT_MS, () => connection.destroy());
  connection.write(encodeHello());
  connection.on("data", (data) => {
    received = Buffer.concat([received, data]);
    while (received.length >= PREFIX_SIZE && received.length >= received.readUInt32LE(0)) {
      const size = received.readUInt32LE(0);
      handleMessage(connection, [host, port], received.subarray(0, size));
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
