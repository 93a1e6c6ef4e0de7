// Formats values with their units.

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });
const INTEGER = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

export const compareNames = new Intl.Collator("en", { numeric: true }).compare;
export const formatCompact = COMPACT.format;
export const formatInteger = INTEGER.format;
export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
export const formatRate = (perSecond) => `${formatCompact(Math.round(perSecond))}/s`;
export const formatCount = (count, noun) =>
  `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatLabels = (labels) =>
  Object.entries(labels).map((pair) => pair.join("=")).join(", ");
export const sumField = (items, field) => items.reduce((sum, item) => sum + item[field], 0);

export function formatBytes(sizeBytes) {
  const exponent = Math.floor(Math.log2(Math.max(sizeBytes, 1)) / 10);
  return `${(sizeBytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

export function formatDuration(milliseconds) {
  if (milliseconds < 1000) return `${Math.max(milliseconds, 0).toFixed(milliseconds < 100 ? 1 : 0)} ms`;
  if (milliseconds < 60_000) return `${(milliseconds / 1000).toFixed(1)} s`;
  const minutes = Math.round(milliseconds / 60_000);
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** `start` and `end` are RFC 3339 times, or null for the present. */
export function formatElapsed(start, end) {
  const parseTime = (time) => (time ? Date.parse(time) : Date.now());
  return formatDuration(parseTime(end) - parseTime(start));
}

export function formatTime(time) {
  const date = new Date(time);
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? date.toLocaleTimeString() : date.toLocaleString();
}
