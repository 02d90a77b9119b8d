// Converts a reply of POST /v1/batch?format=packed to the plain form. docs/internals/formats/batch.md has the format.

const DAY_MS = 86_400_000;
const MAX_PREDICTOR = 2 ** 50;
const CAVEAT_SETS = [
  'unverified',
  'unallocated_replay',
  'uncompared',
  'not_like_for_like',
  'uncompared_2',
  'not_like_for_like_2',
];

/** @typedef {(number | null)[]} Integers */

/** Reads the fields of one member. */
class Reader {
  offset = 0;

  /** @param {string} base64 */
  constructor(base64) {
    this.bytes = atob(base64);
  }

  hasMore() {
    return this.offset < this.bytes.length;
  }

  readByte() {
    if (!this.hasMore()) throw new Error('A packed member of the reply is truncated.');
    return this.bytes.charCodeAt(this.offset++);
  }

  readUvarint() {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const byte = this.readByte();
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
  }

  /** The sign is taken from the first byte, because a double loses the last bit of a large uvarint. */
  readVarint() {
    const byte = this.readByte();
    const magnitude = ((byte & 127) >> 1) + (byte < 128 ? 0 : 64 * this.readUvarint());
    return byte & 1 ? -magnitude - 1 : magnitude;
  }

  /** @type {(count: number, base?: Integers) => Integers} */
  readIntegers(count, base) {
    /** @type {Integers} */
    const values = [];
    for (let index = 0, runLength = 0; index < count; index++) {
      const predictor = base ? base[index] : index === 0 ? 0 : values[index - 1];
      const difference = runLength === 0 ? this.readVarint() : 0;
      if (difference !== 0) {
        values.push(difference + (predictor === null || Math.abs(predictor) > MAX_PREDICTOR ? 0 : predictor));
        continue;
      }
      const code = runLength === 0 ? this.readUvarint() : runLength + 1;
      values.push(code === 0 ? null : code === 1 ? 0 : predictor);
      runLength = Math.max(0, code - 2);
    }
    return values;
  }

  readStoreSet() {
    /** @type {StoreSet} */
    const ranges = [];
    const codeCount = 64 * this.readUvarint();
    for (let code = 0, byte = 0; code < codeCount; code++) {
      byte = code % 8 === 0 ? this.readByte() : byte >> 1;
      if (byte & 1) addCode(ranges, code);
    }
    return ranges;
  }
}

/** @type {(ranges: StoreSet, code: number) => void} */
function addCode(ranges, code) {
  const lastRange = ranges[ranges.length - 1];
  if (lastRange?.[1] === code - 1) lastRange[1] = code;
  else ranges.push([code, code]);
}

/** @param {StoreSet} ranges */
const countStores = (ranges) => ranges.reduce((count, [first, last]) => count + last - first + 1, 0);

/** @param {number} day The number of days since 1970. */
const formatDate = (day) => new Date(day * DAY_MS).toISOString().slice(0, 10);

/** @type {(reader: Reader, reasons: string[]) => Gap[]} */
function readGaps(reader, reasons) {
  const gaps = [];
  for (let first = 0; reader.hasMore();) {
    first += reader.readUvarint();
    const [last, reason] = [first + reader.readUvarint(), reasons[reader.readUvarint()]];
    /** @type {StoreSet} */
    const stores = [];
    for (let count = reader.readUvarint(), code = -1; count > 0; count--) {
      code += reader.readUvarint() + 1;
      addCode(stores, code);
    }
    gaps.push({ stores, from: formatDate(first), to: formatDate(last), reason });
  }
  return gaps;
}

/** @type {(reply: PackedResultReply) => ResultReply} */
function unpackResult({ packed_dimensions, packed_measures, ...scalars }) {
  /** @type {ResultReply} */
  const result = { ...scalars, dimensions: {}, measures: {}, total: {}, unallocated: {} };
  for (const [name, { labels, codes }] of Object.entries(packed_dimensions)) {
    result.dimensions[name] = new Reader(codes)
      .readIntegers(result.row_count)
      .map((code) => labels[code ?? -1] ?? null);
  }
  /** @type {Integers[]} */
  const columns = [];
  for (const [name, base64] of Object.entries(packed_measures)) {
    const reader = new Reader(base64);
    const base = columns[columns.length - reader.readUvarint()];
    const [total, unallocated] = reader.readIntegers(2, [0, 0]);
    result.total[name] = total;
    if (unallocated !== null) result.unallocated[name] = unallocated;
    result.measures[name] = reader.readIntegers(result.row_count, base);
    columns.push(result.measures[name]);
  }
  return result;
}

/**
 * An aggregator that lacks format=packed sends the plain form, which is returned as it is.
 * @type {(reply: BatchReply | PackedBatchReply) => BatchReply}
 */
export function unpackBatch(reply) {
  if (!('packed_stores' in reply)) return reply;
  const { packed_stores, packed_caveats, coverage, gap_reasons, results, ...chain } = reply;
  const reader = new Reader(packed_stores);
  const [stores, behind, withholding, posted_late, unavailable] = Array.from({ length: 5 }, () =>
    reader.readStoreSet(),
  );
  const versions = reader.readIntegers(countStores(stores)).map(Number);
  const behind_since = reader
    .readIntegers(countStores(behind))
    .map((seconds) => (seconds ? new Date(seconds * 1000).toISOString().replace('.000', '') : null));
  const caveatReader = new Reader(packed_caveats ?? '');
  const caveats = packed_caveats && Object.fromEntries(CAVEAT_SETS.map((name) => [name, caveatReader.readStoreSet()]));
  // An aggregator of 0.5.0 omits the last set.
  const overdue = caveatReader.hasMore() ? { overdue: caveatReader.readStoreSet() } : {};
  const gaps = readGaps(reader, gap_reasons);
  return {
    ...chain,
    stores,
    versions,
    coverage: {
      ...coverage,
      ...caveats,
      ...overdue,
      behind,
      behind_since,
      withholding,
      posted_late,
      unavailable,
      gaps,
    },
    results: results.map((result) => ('packed_measures' in result ? unpackResult(result) : result)),
  };
}
