// Numbers, times and lists as text.

const LOCALE = "en-US";
const INTEGER_FORMAT = new Intl.NumberFormat(LOCALE, { maximumFractionDigits: 0 });
const SHORT_FORMAT = new Intl.NumberFormat(LOCALE, {
  notation: "compact",
  maximumSignificantDigits: 3,
});
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const MAX_NAME_LENGTH = 40;

export function formatInteger(value) {
  return INTEGER_FORMAT.format(value);
}

// For example "12.3K".
export function formatShortNumber(value) {
  return SHORT_FORMAT.format(value);
}

export function formatCount(count, singular, plural = `${singular}s`) {
  return `${formatInteger(count)} ${count === 1 ? singular : plural}`;
}

export function formatBytes(byteCount) {
  if (byteCount === null) return "unknown";
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  const index = Math.min(exponent, BYTE_UNITS.length - 1);
  return `${(byteCount / 1024 ** index).toFixed(index === 0 ? 0 : 1)} ${BYTE_UNITS[index]}`;
}

// The buckets of the histograms do not support a third digit.
export function formatLatency(milliseconds) {
  const rounded = Number(milliseconds.toPrecision(2));
  return rounded >= 1000 ? `${rounded / 1000} s` : `${rounded} ms`;
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.max(Math.round(seconds), 0)} s`;
  if (seconds < 2 * 3600) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
}

export function formatClockTime(timeMs) {
  return `${new Date(timeMs).toISOString().slice(11, 19)} UTC`;
}

export function shortenName(name) {
  const characters = [...String(name)];
  if (characters.length <= MAX_NAME_LENGTH) return characters.join("");
  return `${characters.slice(0, MAX_NAME_LENGTH - 1).join("")}…`;
}

// Shortens name to about maxLength by omitting the start that it shares with one of names, such as
// the region of "eu-central-1a".
export function omitCommonPrefix(name, names, maxLength) {
  const characters = [...name];
  const getPrefixLength = (other) => {
    const otherCharacters = [...other];
    const index = characters.findIndex((character, index) => character !== otherCharacters[index]);
    return index === -1 ? characters.length : index;
  };
  const prefixLengths = names.filter((other) => other !== name).map(getPrefixLength);
  const start = Math.min(Math.max(0, ...prefixLengths), characters.length - maxLength + 1);
  return start > 1 ? `…${characters.slice(start).join("")}` : name;
}

// For example "a, b, c and 4 more".
export function formatList(names, maxCount = 6) {
  const text = names.slice(0, maxCount).map(shortenName).join(", ");
  return names.length > maxCount ? `${text} and ${names.length - maxCount} more` : text;
}

// Orders "rack-2" before "rack-10".
export const compareNames = new Intl.Collator(LOCALE, { numeric: true }).compare;
