// How calls, logs and their values read on one line.

import { address, byteLength, el, grouped, plural } from "./dom.js";

const longestValue = 74;

/** Cuts a long value. A call's details have it whole. */
const clipped = (text) => (text.length > longestValue ? `${text.slice(0, longestValue - 8)}…` : text);

const joined = (items) => items.map((item, i) => (i ? [", ", item] : item));

function value({ type, value }) {
  if (type === "address") return address(value);
  if (type === "address[]" && value.length < 300) return ["[", joined((value.match(/0x\w+/g) ?? []).map(address)), "]"];
  return el(type === "string" ? "span.string" : "span", clipped(value));
}

const args = (list) => joined(list.map((arg) => [arg.name && el("span.quiet", `${arg.name}: `), value(arg)]));

const decoded = (d) => [el("b", d.name), "(", args(d.args), ")"];

export function invocation(c) {
  let what = c.input !== "0x" && ` ${clipped(c.input)}`;
  if (c.creates) what = ` (${plural(byteLength(c.input), "byte")} of init code)`;
  else if (c.function) what = [".", decoded(c.function)];
  return [address(c.to), what, c.value && [" ", el("span.tag", `value ${grouped(c.value)}`)]];
}

export function returned(c) {
  if (c.error || c.output === "0x") return null;
  if (c.creates) return ` → ${plural(byteLength(c.output), "byte")} of code`;
  return [el("span.quiet", " → "), c.returns ? args(c.returns) : clipped(c.output)];
}

export function failure(c) {
  if (c.reason) return ["reverted with ", decoded(c.reason)];
  return c.output === "0x" ? c.error : `reverted with ${clipped(c.output)}`;
}

export const logArgs = (log) =>
  log.event?.args ?? [...(log.topics ?? []).map((value, i) => ({ name: `topic${i}`, value })), { name: "data", value: log.data }];

export const event = (log) => [address(log.address), ".", decoded({ name: log.event?.name ?? "log", args: logArgs(log) })];
