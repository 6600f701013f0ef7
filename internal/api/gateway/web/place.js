// The page's address says what it shows: #TARGET, or #TARGET/PATH for one call.

function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text; // it has a % that starts no escape
  }
}

/** Reads the address's fragment. */
export function currentPlace() {
  const [target, path] = location.hash.slice(1).split("/").map(decoded);
  return { target: prefixed(target), path };
}

/** Adds the 0x to an address that lacks it. */
const prefixed = (text) => (hasAddress(text) ? text : text.replace(/(?<![\w.-])(?=[\da-f]{40}(?![\w-]|\.\w))/i, "0x"));

/** Says whether there is an address anywhere in some text. */
export const hasAddress = (text) => /(?<![\da-z])0x[\da-f]{40}(?![\da-z])/i.test(text);

/** Returns ADDRESS[:SLOT][@BLOCK], where BLOCK may be FIRST..LAST, if that is all that some text says. It may be quoted, or end a link. */
function accountIn(text) {
  const bare = text.replaceAll(/^[\s"'`(<“‘]+|[\s"'`)>”’,.;]+$/g, "")
    .replace(/^[^\s#?]*\/(?:address|token|account)\/(\w+)\/?(?:#[a-z]*|\?tab=\w+)?$/i, "$1")
    .replace(/^[^\s#@]*#(?=0x[\da-f]{40})/i, "");
  const [, account, slot, at] = bare.match(/^(0x[\da-f]{40})(?:\s*:\s*(\w+))?(?:(?:\s*@\s*|,?\s+(?:at\s+)?)(?:block\s*)?#?(\d+\.\.\d+|\d{1,3}(?:,\d{3})+|\d\w*|latest|finalized|safe))?$/i) ?? [];
  return account && `${account}${slot ? `:${slot}` : ""}${at ? `@${at.replaceAll(",", "")}` : ""}`;
}

/** Returns the one hash in some text, unless a position or a block follows it. */
function hashIn(text) {
  const hashes = new Set(text.match(/(?<![\da-z])(?:0x)?[\da-f]{64}(?![\da-z])/gi));
  return hashes.size === 1 && !/[\da-f]{64}\s*[:@]\s*#?\d/i.test(text) ? [...hashes][0] : undefined;
}

/** Returns the fragment for what someone has typed or pasted. What is not understood whole is kept, and gets a message. */
export function fragmentFor(typed) {
  // After an address, 64 digits are a slot.
  const text = typed.includes("/tx/") || (hashIn(typed) && !accountIn(prefixed(typed))) ? typed : prefixed(typed);
  if (/^\W*(?:block\s+)?(?:latest|finalized|safe)(?:\s+block)?\W*$/i.test(text)) return "#latest";
  if (hasAddress(text) && !text.includes("/tx/")) return `#${accountIn(decoded(text)) ?? encodeURIComponent(text.trim())}`;
  // Only a link to a gateway's page has a fragment that means a target: "issue #12" does not.
  const link = text.trim().replace(location.origin + location.pathname, "");
  const own = link.match(/^(?![^#]*(?:[\da-f]{64}|\/blocks?\/))(?:https?:\/\/[^\s#/]+|[^\s#]+\/)?#((?:0x)?[\da-f]+(?::\w+)?(?:\/[\d.]+)?)$/i)?.[1];
  const ungrouped = text.replaceAll(/(?<=\d)(?:[,_]|%2C)(?=\d{3}(?![\da-z]))/gi, "");
  const block = (ungrouped.match(/\/blocks?\/(\d+)\b(?![,.%]\d)/i) ?? ungrouped.match(/^\s*block\s*#?(\d+)\s*$/i))?.[1];
  const spacedNumber = /^\s*\d{1,3}(?:\s\d{3})+\s*$/.test(text); // "1 200" may be block 1200, or 1:200
  const position = spacedNumber ? null : ungrouped.match(/^\s*(\d\w*)\s*[:/ ]?\s*(\w*)\s*$/);
  const call = text.match(/^\s*(\w+(?::\w+)?\/0(?:\.\d+)+|(?:\w+:\w+|\w{64,66})\/0)\s*$/)?.[1];
  return `#${own ?? call ?? hashIn(text) ?? block ?? position?.slice(1).filter(Boolean).join(":") ?? encodeURIComponent(text.trim())}`;
}
