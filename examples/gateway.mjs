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
const [CLOCK_REQUEST, CLOCK_RESPONSE, CLOCK_WARNING] = [4, 24, 25];
const [PREFIX_SIZE, HEADER_SIZE, READING_SIZE, MAX_READING_COUNT] = [8, 56, 10, 65536];
const FLUSH_INTERVAL_MS = 100;
const RESPONSE_TIMEOUT_MS = 2000;
const OFFLINE_HEARTBEAT_INTERVAL_US = 4e6;
const [MAX_CLOCK_ERROR_US, MAX_JITTER_US, MAX_IDLE_US, MAX_EXTRAPOLATION_US] = [1e6, 1e5, 2.1e6, 15e6];
const [SAMPLE_INTERVAL_US, MIN_SAMPLE_INTERVAL_US, MAX_HANDSHAKE_SAMPLE_COUNT, MAX_DRIFT_RATE] = [10e6, 1e6, 3, 200e-6];
const [CLOCK_UNSYNCHRONIZED, FUTURE, IS_OF_OTHER_CLOCK] = [64, 128, 1];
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
let sensorTableHash = null;
let readings = [];
let isInputOpen = true;
let nextBatchId = 1;
let reportedUntilUs = 0;
const unacknowledged = new Map(); // Batch ID to { message, period, monotonicUs, offsetUs, isCorrect, sentAtMs, retryAtMs }.

function exitWithError(message) {
  console.error(message);
  process.exit(1);
}

const getMonotonicUs = () => Math.round(performance.now() * 1000);
let lastMonotonicUs = getMonotonicUs();
let lastTimeUs = Date.now() * 1000;
let lastOffsetUs = lastTimeUs - lastMonotonicUs;
// A period lies between two samples of the cluster clock, and in one epoch: a time without a step of the clock.
let period = { epoch: 0, offsetUs: lastOffsetUs, start: null, end: null };
let openPeriods = [period]; // No sample has decided them yet.
let nextSampleUs = 0;

// Strictly increasing within an epoch, so that two readings of one sensor never share an identity.
// After a step of the clock or a pause of the process, the reported interval starts again.
function advanceTime() {
  const [beforeUs, clockUs, afterUs] = [getMonotonicUs(), Date.now() * 1000, getMonotonicUs()];
  const offsetUs = Math.min(Math.max(lastOffsetUs, clockUs - afterUs), clockUs - beforeUs);
  const timeUs = Math.max(clockUs, afterUs + offsetUs - MAX_JITTER_US);
  const maxStepUs = computeSampleQuality(period.start, lastOffsetUs) ? MAX_JITTER_US : MAX_CLOCK_ERROR_US;
  const hasStepped = Math.abs(offsetUs - lastOffsetUs) > maxStepUs || lastTimeUs - timeUs > MAX_CLOCK_ERROR_US;
  const hasGap = hasStepped || afterUs - lastMonotonicUs > MAX_IDLE_US;
  if (hasGap && wireIndices) flushReadings(lastTimeUs);
  if (hasStepped) {
    [period, lastTimeUs] = [{ epoch: period.epoch + 1, start: null, end: null }, 0];
    openPeriods.push(period);
    socket?.destroy(); // Only a new connection can verify the clock.
    socket = null;
  }
  period.offsetUs = lastOffsetUs = offsetUs;
  [lastMonotonicUs, lastTimeUs] = [afterUs, Math.max(lastTimeUs + 1, timeUs)];
  if (hasGap) reportedUntilUs = lastTimeUs;
  return lastTimeUs;
}

// Returns what the sample proves about a clock that is offsetUs ahead of the monotonic clock, or null.
function computeSampleQuality(sample, offsetUs) {
  if (!sample) return null;
  const [minLeadUs, maxLeadUs] = [offsetUs - sample.maxOffsetUs, offsetUs - sample.minOffsetUs];
  if (minLeadUs > MAX_CLOCK_ERROR_US) return FUTURE;
  if (maxLeadUs < -MAX_CLOCK_ERROR_US) return CLOCK_UNSYNCHRONIZED;
  return Math.max(maxLeadUs, -minLeadUs) <= MAX_CLOCK_ERROR_US ? 0 : null;
}

function computeBatchQuality({ period: { start, end }, monotonicUs, offsetUs }) {
  const [first, last] = [start, end].map((sample) => computeSampleQuality(sample, offsetUs));
  if (!end || end.monotonicUs < monotonicUs) {
    return start && monotonicUs - start.monotonicUs <= MAX_EXTRAPOLATION_US ? first : null;
  }
  if (!start || first === last || last === null) return last ?? first;
  const durationUs = end.monotonicUs - start.monotonicUs;
  const minChangeUs = Math.max(end.minOffsetUs - start.maxOffsetUs, start.minOffsetUs - end.maxOffsetUs);
  // A change that is no drift has no date. A monotonic clock loses time at once in a pause, but gains it gradually.
  if (minChangeUs > MAX_DRIFT_RATE * durationUs && !(first === 0 && last === FUTURE)) return first || last;
  const [startUs, endUs] = [start, end].map((sample) => (sample.minOffsetUs + sample.maxOffsetUs) / 2);
  const clusterOffsetUs = startUs + ((endUs - startUs) * Math.max(monotonicUs - start.monotonicUs, 0)) / durationUs;
  return computeSampleQuality({ minOffsetUs: clusterOffsetUs, maxOffsetUs: clusterOffsetUs }, offsetUs);
}

// Returns false if the round trip was too long to judge the clock.
function recordClusterTime(timeUs, requestedAtUs) {
  const monotonicUs = getMonotonicUs();
  const sample = { monotonicUs, minOffsetUs: timeUs - monotonicUs, maxOffsetUs: timeUs - requestedAtUs };
  const isImprecise = monotonicUs - requestedAtUs > 2 * MAX_JITTER_US;
  for (const item of openPeriods) item.end = sample;
  openPeriods = openPeriods.filter((item) => isImprecise && computeSampleQuality(sample, item.offsetUs) === null);
  const isDecided = !openPeriods.length;
  if (!openPeriods.includes(period)) openPeriods.push((period = { ...period, start: sample, end: null }));
  const isCorrect = computeSampleQuality(sample, lastOffsetUs) === 0;
  nextSampleUs = monotonicUs + (isCorrect ? SAMPLE_INTERVAL_US : MIN_SAMPLE_INTERVAL_US);
  return isDecided;
}

function requestClusterTime(connection) {
  connection.requestedAtUs = getMonotonicUs();
  connection.write(encodeControl(CLOCK_REQUEST, { time_us: Date.now() * 1000 }));
}

// The connection carries batches once a sample has decided the verdict on them.
function handleClusterTime(connection, timeUs) {
  const { requestedAtUs, acceptsClockRequests } = connection;
  connection.requestedAtUs = null;
  advanceTime();
  if (connection.destroyed) return;
  const isDecided = Boolean(timeUs) && recordClusterTime(timeUs, requestedAtUs);
  if (socket === connection) return;
  if (acceptsClockRequests && !isDecided && ++connection.sampleCount < MAX_HANDSHAKE_SAMPLE_COUNT) {
    requestClusterTime(connection);
  } else if (acceptsClockRequests && !timeUs) {
    connection.destroy();
  } else {
    socket = connection.setTimeout(0);
  }
}

// The node checks only the present clock, and only since the Welcome, so the gateway flags earlier readings itself.
function encodeTransmission(batch) {
  const message = Buffer.from(batch.message);
  const quality = batch.isCorrect ? 0 : computeBatchQuality(batch);
  batch.isCorrect = quality === 0; // This copy may be stored, and a later flag would void it.
  if (batch.period.epoch !== period.epoch) message.writeUInt16LE(IS_OF_OTHER_CLOCK, 6);
  if (quality) {
    message.fill(0, 32, 48); // No claim.
    for (let offset = HEADER_SIZE; offset < message.length; offset += READING_SIZE) message[offset + 6] |= quality;
  }
  message.writeBigInt64LE(BigInt(getMonotonicUs() + lastOffsetUs), 48);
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
  return encodeControl(HELLO, { ...hello, sensor_table_hash: sensorTableHash });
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
  const stamp = { period, monotonicUs: lastMonotonicUs, offsetUs: lastOffsetUs, isCorrect: false };
  unacknowledged.set(nextBatchId, { message, ...stamp, sentAtMs: null, retryAtMs: 0 });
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
  const timeUs = advanceTime();
  readings.push({ wireIndex: wireIndices.get(sensorId), value: POSITIONS.get(text) ?? Number(text), timeUs });
}

function handleTick() {
  const timeUs = advanceTime();
  const needsHeartbeat = socket || timeUs - reportedUntilUs >= OFFLINE_HEARTBEAT_INTERVAL_US;
  if (readings.length || (isInputOpen && needsHeartbeat)) flushReadings(timeUs);
  if (!isInputOpen && !unacknowledged.size) process.exit(0);
  if (socket?.acceptsClockRequests && socket.requestedAtUs === null && lastMonotonicUs >= nextSampleUs) {
    nextSampleUs = lastMonotonicUs + MIN_SAMPLE_INTERVAL_US;
    requestClusterTime(socket);
  }
  const nowMs = performance.now();
  for (const batch of socket ? unacknowledged.values() : []) {
    if (batch.sentAtMs === null && nowMs >= batch.retryAtMs) {
      batch.sentAtMs = nowMs;
      socket.write(encodeTransmission(batch));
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
    connection.acceptsClockRequests = content.accepts_clock_requests;
    for (const batch of unacknowledged.values()) {
      // No copy of a batch after the newest stored claim is in the log, so it is judged again.
      if (batch.message.readBigInt64LE(40) > (content.stored_until_us ?? Infinity)) batch.isCorrect = false;
    }
    handleClusterTime(connection, content.time_us);
    if (!wireIndices) startReading();
    if (content.sensors) {
      wireIndices = new Map(content.sensors.ids.map((sensorId, index) => [sensorId, index]).filter(([id]) => id));
      sensorTableHash = content.sensor_table_hash;
    }
  } else if (type === CLOCK_RESPONSE) {
    handleClusterTime(connection, content.time_us);
  } else if (type === CLOCK_WARNING && connection.requestedAtUs === null) {
    requestClusterTime(connection);
  } else if (type === FAILURE && content.code !== "unavailable") {
    exitWithError(content.message);
  } else if (type === REFUSAL && unacknowledged.has(content.batch_id)) {
    const retryAtMs = performance.now() + content.retry_after_ms * (1 + Math.random() / 4);
    Object.assign(unacknowledged.get(content.batch_id), { sentAtMs: null, retryAtMs, isCorrect: false });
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
  Object.assign(connection, { requestedAtUs: getMonotonicUs(), sampleCount: 0 });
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
