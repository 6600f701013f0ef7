// An account, or one of its storage slots, after a block.

import { byteLength, el, fields, fullAddress, grouped, plural } from "./dom.js";
import { fragmentFor, hasAddress } from "./place.js";
import { call } from "./rpc.js";

// 64 digits with no 0x may be hex, and a longer block in hex is more likely a hash.
const slotForm = String.raw`0x[\da-f]{1,64}|(?!\d{64}\b)\d{1,78}`, blockForm = String.raw`0x0*[\da-f]{1,7}|\d{1,19}`;
const form = new RegExp(String.raw`^(0x[\da-f]{40})(?::(${slotForm}))?(?:@(?:(?:(${blockForm})\.\.)?(${blockForm})|latest|finalized|safe))?$`, "i");

/** Returns the question that ADDRESS[:SLOT][@BLOCK] asks, or null for any other target. That of @FIRST..LAST has `first` too. */
export async function questionOf(target) {
  const [, address, slot, first, block] = target.match(form) ?? [];
  if (!address && hasAddress(target)) throw new Error(`"${target}" is not ADDRESS, ADDRESS@BLOCK or ADDRESS:SLOT@BLOCK, with a number for the slot and for the block.`);
  const digits = target.match(/^0x([\da-f]{30,50})\b/i)?.[1];
  if (!address && digits) throw new Error(`"0x${digits}" has ${digits.length} digits, and an address has 40.`);
  if (!address) return null;
  if (slot && BigInt(slot) >> 256n) throw new Error("The slot's number has more than 32 bytes.");
  if (first && BigInt(first) > BigInt(block)) throw new Error(`The first block, ${BigInt(first)}, is after the last, ${BigInt(block)}.`);
  const about = slot ? { slot: `0x${BigInt(slot).toString(16).padStart(64, "0")}` } : { withCode: true };
  return { block: block ? `0x${BigInt(block).toString(16)}` : await call("eth_blockNumber"), address: address.toLowerCase(), ...about, ...(first && { first: Number(first) }) };
}

/** Shows what tracewell_explain has given for a question. visit goes to a fragment. */
export function accountSummary({ address, slot }, e, time, visit) {
  const name = slot && `0x${BigInt(slot).toString(16)}`;
  const values = slot
    ? [["Slot", el("code", name)], ["Value", el("code", e.word)], ["As a number", grouped(BigInt(e.word))]]
    : [["Balance", grouped(BigInt(e.account.balance))], ["Nonce", grouped(BigInt(e.account.nonce))], ["Code", e.account.code ? code(e.account.code) : "not in this evidence"]];
  return el("section.card", el("div.heading", el("h1", `${slot ? "Storage" : "Account"} at block ${grouped(e.number)}`)),
    fields([
      ["Address", el("code", fullAddress(address))],
      ["Block", [el(e.number ? "a" : "span", { href: `#${e.number}` }, grouped(e.number)), ` · ${time}`]],
      ...values,
      ["Proved by", e.root && ["the block's state root, ", el("code", e.stateRoot)]],
    ]),
    elsewhere(address, name, e.number, visit));
}

/** Returns the form for an account's target that could not be shown, with its block and slot as they were typed. */
export function correction(target, visit) {
  const [, address, slot, block] = target.match(/^(0x[\da-f]{40})(?::([^@]*))?(?:@(.*))?$/i) ?? [];
  return address && elsewhere(address, slot, block ?? "", visit);
}

const code = (hex) => (hex === "0x" ? "none" : el("details", el("summary", plural(byteLength(hex), "byte")), el("code", hex)));

function elsewhere(address, name, at, visit) {
  const input = (properties) => el("input", { spellcheck: false, ...properties });
  const block = input({ value: at, placeholder: "latest" }), slot = input({ value: name ?? "", placeholder: "none" });
  const part = (mark, { value }) => value.trim().replace(/^\d{1,3}(,\d{3})+$/, (number) => number.replaceAll(",", "")).replace(/^(?=.)/, mark);
  function onsubmit(event) {
    event.preventDefault();
    visit(fragmentFor(address + part(":", slot) + part("@", block)));
  }
  return el("form.elsewhere", { onsubmit }, el("label", "At block", block), el("label", "Storage slot", slot), el("button", "Read"));
}
