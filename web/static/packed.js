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
  'overdue',
];

/** @typedef {(number | null)[]} Integers */

/** The page names the first NAMED_BASE_COUNT bases, and keeps more for the replies that are under way. */
const NAMED_BASE_COUNT = 8;
const KEPT_BASE_COUNT = 16;

/** @type {{ id: string, versions: Integers }[]} The last used base is first. */
let versionBases = [];

/** Returns the value of the header Storesum-Known-Versions. */
export const formatKnownVersions = () =>
  versionBases
    .slice(0, NAMED_BASE_COUNT)
    .map(({ id }) => id)
    .join() || 'none';

/** @param {string} base64 */
function decodeBase64(base64) {
  const text = atob(base64);
  const bytes = new Uint8Array(text.length);
  for (let index = 0; index < text.length; index++) bytes[index] = text.charCodeAt(index);
  return bytes;
}

/** Reads the fields of one member. */
class Reader {
  offset = 0;

  /** @param {string | Uint8Array} content The bytes, or their base64. */
  constructor(content) {
    this.bytes = typeof content === 'string' ? decodeBase64(content) : content;
  }

  hasMore() {
    return this.offset < this.bytes.length;
  }

  readByte() {
    if (!this.hasMore()) throw new Error('A packed member of the reply is truncated.');
    return this.bytes[this.offset++];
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

  /** @param {number[]} values The bases, which become the values. */
  readIncreases(values) {
    for (let bit = 0, planeCount = this.readUvarint(); bit < planeCount; bit++) {
      for (let index = 0, byte = 0; index < values.length; index++) {
        byte = index % 8 === 0 ? this.readByte() : byte >> 1;
        values[index] += (byte & 1) << bit;
      }
    }
    for (let count = this.readUvarint(), index = -1; count > 0; count--) {
      index += this.readUvarint() + 1;
      values[index] = this.readUvarint();
    }
    return values;
  }

  /** @param {number} byteCount */
  readLittleEndian(byteCount) {
    let value = 0;
    for (let index = 0; index < byteCount; index++) value += this.readByte() * 256 ** index;
    return value;
  }

  /** Returns a Reader of the Snappy block that is the whole member. */
  decompress() {
    const output = new Uint8Array(this.readUvarint());
    for (let offset = 0; offset < output.length;) {
      const tag = this.readByte();
      const [kind, size] = [tag & 3, tag >> 2];
      if (kind === 0) {
        const end = offset + 1 + (size < 60 ? size : this.readLittleEndian(size - 59));
        while (offset < end) output[offset++] = this.readByte();
        continue;
      }
      const end = offset + (kind === 1 ? 4 + (size & 7) : size + 1);
      const distance = kind === 1 ? 256 * (tag >> 5) + this.readByte() : this.readLittleEndian(2 * kind - 2);
      for (; offset < end; offset++) output[offset] = output[offset - distance];
    }
    return new Reader(output);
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
 * Returns the versions of a base by store code. text is absent if the request has named the base.
 * @type {(id: string, text?: string) => Integers}
 */
function loadVersionBase(id, text) {
  const reader = text && new Reader(text);
  const base = reader
    ? { id, versions: reader.readIntegers(reader.readUvarint()) }
    : versionBases.find((known) => known.id === id);
  if (!base) throw new Error('The reply refers to a list of versions that the page no longer has.');
  versionBases = [base, ...versionBases.filter((known) => known.id !== id)].slice(0, KEPT_BASE_COUNT);
  return base.versions;
}

/**
 * The reply has the packed member if a proxy has removed Storesum-Known-Versions.
 * @type {(compact?: string, packed?: string) => Reader}
 */
const openMember = (compact, packed) => (compact ? new Reader(compact).decompress() : new Reader(packed ?? ''));

/** @type {(reply: PackedBatchReply) => BatchReply} */
export function unpackBatch({ compact_stores, packed_stores, compact_caveats, packed_caveats, ...reply }) {
  const { version_base_id, version_base, coverage, gap_reasons, results, ...chain } = reply;
  const reader = openMember(compact_stores, packed_stores);
  const [stores, behind, withholding, posted_late, unavailable] = Array.from({ length: 5 }, () =>
    reader.readStoreSet(),
  );
  const base = version_base_id && loadVersionBase(version_base_id, version_base);
  const versions = base
    ? reader.readIncreases(stores.flatMap(([first, last]) => base.slice(first, last + 1)).map(Number))
    : reader.readIntegers(countStores(stores)).map(Number);
  const behind_since = reader
    .readIntegers(countStores(behind))
    .map((seconds) => (seconds ? new Date(seconds * 1000).toISOString().replace('.000', '') : null));
  const caveatReader = openMember(compact_caveats, packed_caveats);
  const caveatNames = caveatReader.hasMore() ? CAVEAT_SETS : [];
  const caveats = Object.fromEntries(caveatNames.map((name) => [name, caveatReader.readStoreSet()]));
  const gaps = readGaps(reader, gap_reasons);
  return {
    ...chain,
    stores,
    versions,
    coverage: { ...coverage, ...caveats, behind, behind_since, withholding, posted_late, unavailable, gaps },
    results: results.map((result) => ('packed_measures' in result ? unpackResult(result) : result)),
  };
}
